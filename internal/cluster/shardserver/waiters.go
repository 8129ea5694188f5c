package shardserver

import (
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// waiterTable holds the logged calls that await the shard's response. A shard.Waiter is an index and
// a generation, so a response that comes after its call has expired or was answered finds nothing.
// Only takeHandedOffCalls may be called outside the apply queue.
type waiterTable struct {
	mutex       sync.Mutex
	slots       []waiterSlot
	freeIndexes []uint32
	// handedOff has the waiters of the transactions that another shard decides, by transaction ID.
	handedOff hashtable.Table[hashtable.ID, shard.Waiter]
	added     []shard.Waiter
}

type waiterSlot struct {
	// call.Sink is nil if the slot is free.
	call       routing.Call
	generation uint32
	// transactionID is the slot's key in handedOff, or 0.
	transactionID hashtable.ID
}

func getSlotIndex(waiter shard.Waiter) uint32 { return uint32(waiter) - 1 }

// addAll returns a waiter for each call, in a slice that the next call reuses.
func (t *waiterTable) addAll(calls []routing.Call) []shard.Waiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.added = t.added[:0]
	for _, call := range calls {
		index := uint32(len(t.slots))
		if last := len(t.freeIndexes) - 1; last >= 0 {
			index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
		} else {
			t.slots = append(t.slots, waiterSlot{})
		}
		slot := &t.slots[index]
		slot.call, slot.call.Payload = call, nil
		t.added = append(t.added, shard.Waiter(slot.generation)<<32|shard.Waiter(index+1))
	}
	return t.added
}

func (t *waiterTable) isWaiting(waiter shard.Waiter) bool {
	return t.slots[getSlotIndex(waiter)].generation == uint32(waiter>>32)
}

// remove returns the call of waiter, unless it was removed before.
func (t *waiterTable) remove(waiter shard.Waiter) (call routing.Call, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isWaiting(waiter) {
		return routing.Call{}, false
	}
	return t.freeSlot(getSlotIndex(waiter)), true
}

// markHandedOff lets takeHandedOffCalls find waiter by transactionID. It returns the Sink and Token of its call,
// unless that was removed.
func (t *waiterTable) markHandedOff(waiter shard.Waiter, transactionID hashtable.ID) (sink routing.Sink, token uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isWaiting(waiter) {
		return nil, 0
	}
	slot := &t.slots[getSlotIndex(waiter)]
	if slot.transactionID != 0 {
		// That handoff was declined.
		t.handedOff.Delete(slot.transactionID)
	}
	slot.transactionID = transactionID
	t.handedOff.Set(transactionID, waiter)
	return slot.call.Sink, slot.call.Token
}

// takeHandedOffCalls removes the calls whose responses are in packet, and adds those to replies.
func (t *waiterTable) takeHandedOffCalls(packet []byte, replies *replyBuffer) {
	type outcome struct {
		transactionID hashtable.ID
		waiter        shard.Waiter
		response      []byte
	}
	const typicalOutcomeCount = 32
	outcomes := make([]outcome, 0, typicalOutcomeCount)
	shard.VisitResponses(packet, func(transactionID uint64, response []byte) {
		outcomes = append(outcomes, outcome{transactionID: hashtable.ID(transactionID), response: response})
	})
	if len(outcomes) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, next := range outcomes {
		t.handedOff.Prefetch(next.transactionID)
	}
	for index := range outcomes {
		if waiter := t.handedOff.Get(outcomes[index].transactionID); waiter != 0 {
			outcomes[index].waiter = waiter
			cpucache.Prefetch(&t.slots[getSlotIndex(waiter)])
		}
	}
	for _, next := range outcomes {
		if next.waiter != 0 && t.isWaiting(next.waiter) {
			replies.addEncodedResponse(t.freeSlot(getSlotIndex(next.waiter)), next.response)
		}
	}
}

func (t *waiterTable) freeSlot(index uint32) routing.Call {
	slot := &t.slots[index]
	if slot.transactionID != 0 {
		t.handedOff.Delete(slot.transactionID)
	}
	call := slot.call
	*slot = waiterSlot{generation: slot.generation + 1}
	t.freeIndexes = append(t.freeIndexes, index)
	return call
}

func (t *waiterTable) removeExpired(now time.Duration, visit func(routing.Call)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.slots {
		if call := &t.slots[index].call; call.Sink != nil && call.Deadline <= now {
			visit(t.freeSlot(uint32(index)))
		}
	}
}
