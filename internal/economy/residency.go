package economy

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/command"
)

const (
	// maxAbsentAccountCount bounds the accounts that are resident only to record that they are not stored.
	maxAbsentAccountCount = 1024
	// Trim examines up to baseTrimCount accounts, and trimCountPerLoad more for each one loaded since
	// the previous call, so that eviction keeps up with any load rate.
	baseTrimCount    = 256
	trimCountPerLoad = 4
)

// residency decides which accounts to evict. Every resident account is in exactly one of its queues.
type residency struct {
	limitBytes int64
	// stored is in second-chance order: an account used since it was last examined goes to the back.
	stored accountQueue
	// absent holds the accounts that had no row when they were loaded, oldest first. They are kept apart
	// so that reads of unwritten accounts cannot displace the others.
	absent    accountQueue
	loadCount int
}

type accountQueue []*account

func (q *accountQueue) push(pushed *account) { *q = append(*q, pushed) }

func (q *accountQueue) pop() *account {
	popped := (*q)[0]
	(*q)[0], *q = nil, (*q)[1:]
	return popped
}

// getAccount returns accountID, which it loads if necessary. The result is valid until the next Trim,
// or for as long as it has holds.
func (e *Economy) getAccount(accountID uint64) *account {
	resident := e.accounts.get(accountID)
	if resident == nil {
		return e.admitAccount(accountID)
	}
	resident.isReferenced = true
	return resident
}

func (e *Economy) loadAccount(accountID uint64) *account {
	loaded := &account{id: accountID}
	mustLoadRow(e.reader, loaded)
	return loaded
}

func (e *Economy) admitAccount(accountID uint64) *account {
	loaded := e.prefetched.take(accountID)
	if loaded == nil {
		loaded = e.loadAccount(accountID)
	}
	loaded.attach(e)
	e.accounts.add(loaded)
	e.residency.loadCount++
	if loaded.isEmpty() {
		e.residency.absent.push(loaded)
	} else {
		e.residency.stored.push(loaded)
	}
	return loaded
}

func (e *Economy) isEvictable(resident *account) bool {
	return resident.holds == nil && e.tracker.IsClean(&resident.state)
}

func (e *Economy) evictAccount(evicted *account) {
	e.accounts.remove(evicted.id)
	evicted.items.Detach()
	evicted.index.Detach()
	evicted.id = 0
}

func (e *Economy) getResidentBytes() int64 {
	return e.pages.ResidentBytes() + int64(e.accounts.count)*accountOverheadBytes + e.supply.getSizeBytes()
}

// needsEviction reports whether memory is over the limit with enough of it clean to be worth a search.
func (e *Economy) needsEviction() bool {
	limitBytes, residentBytes := e.residency.limitBytes, e.getResidentBytes()
	cleanBytes := residentBytes - max(e.tracker.DirtyBytes(), e.tracker.CheckpointBytes())
	return limitBytes > 0 && residentBytes > limitBytes && cleanBytes > residentBytes/32
}

// SetMemoryLimit replaces Config.MemoryLimitBytes.
func (e *Economy) SetMemoryLimit(limitBytes int64) { e.residency.limitBytes = limitBytes }

// Trim evicts clean accounts and pages while memory is over the limit, with a bounded amount of work.
// Dirty ones stay until a checkpoint has stored them.
func (e *Economy) Trim() {
	queues := &e.residency
	for len(queues.absent) > maxAbsentAccountCount {
		if oldest := queues.absent.pop(); oldest.isEmpty() && e.isEvictable(oldest) {
			e.evictAccount(oldest)
		} else {
			queues.stored.push(oldest)
		}
	}
	budget := baseTrimCount + trimCountPerLoad*queues.loadCount
	queues.loadCount = 0
	for ; budget > 0 && e.needsEviction(); budget-- {
		if len(queues.absent) > 0 {
			queues.stored.push(queues.absent.pop())
		}
		if len(queues.stored) == 0 {
			return
		}
		oldest := queues.stored.pop()
		if !oldest.isReferenced && e.isEvictable(oldest) {
			e.evictAccount(oldest)
			continue
		}
		oldest.isReferenced = false
		budget -= oldest.items.EvictPages() + oldest.index.EvictPages()
		queues.stored.push(oldest)
	}
}

// SetSlots replaces Config.Slots after a split, and forgets the accounts outside slots. They must be
// checkpointed and have no reservation.
func (e *Economy) SetSlots(slots command.SlotRange) {
	e.slots = slots
	for _, queue := range [...]*accountQueue{&e.residency.stored, &e.residency.absent} {
		*queue = slices.DeleteFunc(*queue, func(resident *account) bool {
			if e.isLocal(resident.id) {
				return false
			}
			if !e.isEvictable(resident) {
				panicInvariant("account %d leaves the shard while it is dirty or reserved", resident.id)
			}
			e.evictAccount(resident)
			return true
		})
	}
	itemCounters := make([]*itemCounter, slots.Last-slots.First+1)
	for _, counter := range e.itemCounters {
		if counter != nil && slots.Contains(counter.slot) {
			itemCounters[counter.slot-slots.First] = counter
		}
	}
	e.itemCounters = itemCounters
	e.prefetched.invalidate()
}
