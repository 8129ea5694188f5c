package economy

import (
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxProbationCount is the number of recently loaded accounts that stay resident without a second use.
	maxProbationCount = 2048
	// Trim examines up to baseTrimCount accounts, and trimCountPerLoad more for each one loaded since
	// the previous call, so that eviction keeps up with any load rate.
	baseTrimCount    = 256
	trimCountPerLoad = 4
	// An account with a live lease is evicted only if memory is over the limit by more than this fraction of it, and over leasedLimitBytes.
	leasedExcessDivisor = 16
	// Below that, Trim skips up to baseSkipCount such accounts, and skipCountPerLoad more for each load.
	baseSkipCount    = 4
	skipCountPerLoad = 32
	// An entry whose loads exceed 1/earlyTrimDivisor of the limit is trimmed between its inputs.
	earlyTrimDivisor = 16
	// Finding a row takes about as long as reading rowLookupBytes of it.
	rowLookupBytes = 4 << 10
)

// residencyFlags is the part of an account's state that differs between replicas.
type residencyFlags uint8

const (
	// isReferenced means that the account was used since Trim last examined it.
	isReferenced residencyFlags = 1 << iota
	// pinsItems means that the last page of the items may differ from the stored one, unless the account is clean.
	pinsItems
)

// residency decides which accounts to evict. Every resident account is in exactly one of its queues.
//
// An account that is used once, by an import, a deposit or a read, is evicted as soon as possible,
// whatever the limit, so that such accounts neither fill the memory nor displace the players.
// Accounts with a lease go last: a pass over the queue can take less time than a player's next action.
type residency struct {
	limitBytes, leasedLimitBytes int64
	// probation holds the latest loads, oldest first.
	probation accountQueue
	// unwritten holds the accounts that left probation unused but dirty, until their checkpoint.
	unwritten accountQueue
	// active holds the accounts that were used again or have a lease, in second-chance order: one that
	// was used since it was last examined goes to the back.
	active    accountQueue
	loadCount int
	// leasedEvictionCount counts the evictions of accounts with a live lease.
	leasedEvictionCount uint64
	// trimmedBytes is the resident size at the end of the last Trim.
	trimmedBytes int64

	// largePageBytes is defaultLargePageBytes, except in tests.
	largePageBytes int64
	largePages     largePageQueue
	// See Usage for the meaning of these.
	coldDirtyBytes, coldCheckpointBytes int64
	loads                               CommandLoads
	// loadedBytes is the cost of all reads of accounts' rows.
	loadedBytes int64
}

// AccountLoads counts the local accounts of some commands, and the bytes that their evaluations have read from storage.
// It differs between replicas.
type AccountLoads struct{ AccountCount, LoadedBytes int64 }

// CommandLoads has the AccountLoads of the commands that are command.IsWide, and of the other actions without a session but imports.
// Player has those of the other transactions with a session that name an account without a lease. Their leased accounts count too:
// a shard would get no sample if all its players paid into one account of another shard.
type CommandLoads struct{ Wide, Narrow, Player AccountLoads }

func (l *CommandLoads) addCommand(c *command.Command, accountCount int, loadedBytes int64) {
	var loads *AccountLoads
	switch {
	case command.IsWide(len(c.Legs)):
		loads = &l.Wide
	case c.Session.Location == 0 && c.Type.IsAction() && c.Type != command.TypeImport:
		loads = &l.Narrow
	case c.Type == command.TypeTransaction && slices.ContainsFunc(c.Legs, func(leg command.Leg) bool { return leg.Epoch == 0 }):
		loads = &l.Player
	default:
		return
	}
	*loads = AccountLoads{loads.AccountCount + int64(accountCount), loads.LoadedBytes + loadedBytes}
}

type accountQueue []slab.Address

func (q *accountQueue) push(pushed *accountState) { *q = append(*q, pushed.address) }

func (e *Economy) popAccount(queue *accountQueue) *accountState {
	address := (*queue)[0]
	*queue = (*queue)[1:]
	return e.accounts.getState(address)
}

// getAccount returns accountID, which it loads if necessary. The result is valid until the next Trim,
// or for as long as it has holds.
func (e *Economy) getAccount(accountID uint64) account {
	resident := e.accounts.get(accountID)
	if resident == nil {
		return e.admitAccount(accountID)
	}
	resident.verifyScalars()
	resident.flags |= isReferenced
	return account{resident, e}
}

// findOrAdmitAccount is getAccount, but does not count as a use.
func (e *Economy) findOrAdmitAccount(accountID uint64) account {
	if resident := e.accounts.get(accountID); resident != nil {
		return account{resident, e}
	}
	return e.admitAccount(accountID)
}

// readAccountRow returns the stored row of accountID, which is empty if there is none. It is valid until the next call.
func (e *Economy) readAccountRow(accountID uint64) []byte {
	if accountID == e.loadedAccountID {
		return e.loadedValue
	}
	if value, isPreloaded := e.preloaded.take(accountID); isPreloaded {
		e.loadedValue = append(e.loadedValue[:0], value...)
	} else {
		e.loadedKey = appendAccountKey(e.loadedKey[:0], accountID)
		e.loadedValue, _ = e.reader.Get(e.loadedKey, e.loadedValue[:0])
	}
	e.loadedAccountID = accountID
	e.residency.loadedBytes += rowLookupBytes + int64(len(e.loadedValue))
	return e.loadedValue
}

func (e *Economy) admitAccount(accountID uint64) account {
	value := e.readAccountRow(accountID)
	address := e.accounts.states.Allocate(1).Address
	loaded := account{e.accounts.getState(address), e}
	loaded.initialize(accountID)
	if loaded.address = address; len(value) > 0 {
		readValue := loaded.readValue
		if int64(len(value)) > e.residency.largePageBytes {
			readValue = loaded.readValueWithoutItems
		}
		if err := decodeValue(value, readValue); err != nil {
			panicCorrupt(fmt.Errorf("row of account %d: %w", accountID, err))
		}
	}
	loaded.state.Seal(loaded.HashRow())
	e.accounts.add(loaded.accountState)
	e.residency.loadCount++
	e.residency.probation.push(loaded.accountState)
	return loaded
}

func (e *Economy) isEvictable(resident *accountState) bool {
	return !resident.isHeld() && e.tracker.IsClean(&resident.state)
}

func (e *Economy) evictAccount(evicted *accountState) {
	e.accounts.remove(evicted.id)
	account{evicted, e}.evictTrees()
	evicted.id = 0
	e.accounts.states.Free(slab.Array{Address: evicted.address, Capacity: 1})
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

// CountLeasedEvictions returns how many accounts with a live lease Trim has evicted. It grows if the online players do not fit.
func (e *Economy) CountLeasedEvictions() uint64 { return e.residency.leasedEvictionCount }

// SetMemoryLimit replaces Config.MemoryLimitBytes.
func (e *Economy) SetMemoryLimit(limitBytes int64) { e.residency.limitBytes = limitBytes }

// SetLeasedMemoryLimit sets the memory up to which accounts with a live lease stay resident, if that exceeds the limit.
func (e *Economy) SetLeasedMemoryLimit(limitBytes int64) { e.residency.leasedLimitBytes = limitBytes }

// Trim evicts clean accounts and pages while memory is over the limit, with a bounded amount of work.
// Dirty ones stay until a checkpoint has stored them.
func (e *Economy) Trim() {
	e.unloadLargePages()
	e.evictAccounts()
	e.residency.trimmedBytes = e.getResidentBytes()
}

// TrimAfterLoads is Trim if much was loaded since its last call.
func (e *Economy) TrimAfterLoads() {
	if state := &e.residency; state.limitBytes > 0 && e.getResidentBytes()-state.trimmedBytes > state.limitBytes/earlyTrimDivisor {
		e.Trim()
	}
}

// CountLoadedBytes returns the cost of all reads of accounts and their pages.
func (e *Economy) CountLoadedBytes() int64 {
	return e.residency.loadedBytes + e.pages.CountLoadedBytes()
}

// CountAccountLoads returns the totals since Open.
func (e *Economy) CountAccountLoads() CommandLoads { return e.residency.loads }

// countColdChanges adds addedBytes, which the commit of plan has made dirty, to Usage.ColdDirtyBytes if it changed an account without a live lease.
func (e *Economy) countColdChanges(plan *Plan, addedBytes int64) {
	for index := 0; addedBytes != 0 && index < len(plan.legs); index++ {
		if !e.hasLiveLease(plan.legs[index].account.accountState) {
			e.residency.coldDirtyBytes = max(0, e.residency.coldDirtyBytes+addedBytes)
			return
		}
	}
}

func (e *Economy) evictAccounts() {
	queues := &e.residency
	budget, skipBudget := baseTrimCount+trimCountPerLoad*queues.loadCount, baseSkipCount+skipCountPerLoad*queues.loadCount
	queues.loadCount = 0
	for len(queues.probation) > maxProbationCount {
		e.endProbation(e.popAccount(&queues.probation))
	}
	for ; budget > 0 && len(queues.unwritten) > 0 && !e.isAwaitingCheckpoint(e.accounts.getState(queues.unwritten[0])); budget-- {
		e.endProbation(e.popAccount(&queues.unwritten))
	}
	for ; budget > 0 && skipBudget > 0 && e.needsEviction(); budget-- {
		switch {
		case len(queues.probation) > 0:
			e.endProbation(e.popAccount(&queues.probation))
		case len(queues.active) == 0:
			return
		case e.isKeptForLease(e.accounts.getState(queues.active[0])):
			queues.active.push(e.popAccount(&queues.active))
			budget, skipBudget = budget+1, skipBudget-1
		default:
			budget -= e.examineActiveAccount(e.popAccount(&queues.active))
		}
	}
}

func (e *Economy) isKeptForLease(resident *accountState) bool {
	limitBytes := e.residency.limitBytes
	return e.getResidentBytes() <= max(limitBytes+limitBytes/leasedExcessDivisor, e.residency.leasedLimitBytes) && e.hasLiveLease(resident)
}

// hasLiveLease loads nothing: the fence of a session that is in use is resident.
func (e *Economy) hasLiveLease(resident *accountState) bool {
	return resident.session.Location != 0 &&
		sessionReference{e.fences.Get(hashtable.ID(resident.session.Location)), resident.session.Incarnation}.getStatus(resident.id) == sessionOpen
}

func isActive(resident *accountState) bool {
	return resident.flags&isReferenced != 0 || resident.isHeld() || resident.session.Location != 0
}

func (e *Economy) isAwaitingCheckpoint(resident *accountState) bool {
	return !isActive(resident) && !e.isEvictable(resident)
}

func (e *Economy) endProbation(resident *accountState) {
	switch {
	case isActive(resident) && (!resident.isEmpty() || !e.isEvictable(resident)):
		e.residency.active.push(resident)
	case e.isEvictable(resident):
		e.evictAccount(resident)
	default:
		e.residency.unwritten.push(resident)
	}
}

// examineActiveAccount evicts oldest, or else its idle pages. It returns the number of pages examined.
func (e *Economy) examineActiveAccount(oldest *accountState) (pageCount int) {
	if oldest.flags&isReferenced == 0 && e.isEvictable(oldest) {
		if e.hasLiveLease(oldest) {
			e.residency.leasedEvictionCount++
		}
		e.evictAccount(oldest)
		return 0
	}
	oldest.flags &^= isReferenced
	e.residency.active.push(oldest)
	return e.pages.GetTree(&oldest.items).EvictPages() + e.pages.GetTree(&oldest.index).EvictPages()
}

// SetSlots narrows Config.Slots after a split, and forgets the accounts outside slots. They must be
// checkpointed and have no reservation.
func (e *Economy) SetSlots(slots command.SlotRange) {
	e.itemCounters, e.slots = e.itemCounters[slots.First-e.slots.First:slots.Last-e.slots.First+1], slots
	for _, queue := range [...]*accountQueue{&e.residency.probation, &e.residency.unwritten, &e.residency.active} {
		*queue = slices.DeleteFunc(*queue, func(address slab.Address) bool {
			resident := e.accounts.getState(address)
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
	e.preloaded.invalidate()
	e.loadedAccountID = 0
}
