package shard

import (
	"encoding/binary"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/freelist"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
)

// fragment is this shard's part of one attempt of a transaction. The coordinator's also tracks the others.
type fragment struct {
	id      uint64
	encoded []byte
	command command.Command
	entry   ordering.Entry[*fragment]
	// plan is nil until the first evaluation, so that the fragments that end at once share one that is in the CPU cache.
	plan *economy.Plan
	// startMs is the shard's elapsedMs when the fragment arrived.
	startMs uint64
	// tracked is true once the fragment is in the fragmentTable. One that ends at once never is.
	tracked bool
	// reserved is true once the fragment has voted yes, at voteClock, and holds its plan's reservations.
	reserved       bool
	voteClock      int64
	previous, next *fragment

	// The remaining fields are used by the coordinator only, except that a queued decision awaits
	// the coordinator's vote as that of its sole participant.
	participants []participant
	// proposalCount and voteCount count the participants' proposals and yes votes.
	proposalCount, voteCount int
	// maxProposal is the largest proposal so far.
	maxProposal int64
	// decidingShard is the shard of the transaction's book or the one that it is handed off to, or 0.
	decidingShard command.ShardID
	// handedOff is true once the decision is with another shard.
	handedOff bool
	// settlementShard is the destination of a settlement.
	settlementShard command.ShardID
	waiter          Waiter
	// joiners are the callers of later copies of the request.
	joiners []Waiter

	// storage is the first array of each short list, so that the prefetch of the fragment loads them.
	storage struct {
		legs, localLegs [2]command.Leg
		participants    [1]participant
		ids             [1]uint64
	}
}

type participant struct {
	shard command.ShardID
	vote  []byte
}

// requestKey identifies a request. It has the ID as two words, because Go passes no array in registers.
type requestKey struct{ actor, idStart, idEnd uint64 }

// Hash implements hashtable.Key.
func (k requestKey) Hash() uint64 {
	return hashtable.HashPair(k.actor, hashtable.HashPair(k.idStart, k.idEnd))
}

func getRequestKey(c *command.Command) requestKey {
	return requestKey{c.Actor, binary.LittleEndian.Uint64(c.RequestID[:]), binary.LittleEndian.Uint64(c.RequestID[8:])}
}

func (f *fragment) decode(encoded []byte) error {
	f.encoded = encoded
	return f.command.Decode(encoded)
}

// isBarrier reports whether the fragment only waits until nothing is reserved on its account.
func (f *fragment) isBarrier() bool { return f.command.Type == command.TypeQuery }

const (
	// The allocation of a fragment has room for smallOperationCount operations if its command has at most
	// maxSmallCommandBytes, and otherwise for typicalOperationCount.
	maxSmallCommandBytes  = 128
	smallOperationCount   = 6
	typicalOperationCount = 32
	// maxReusedOperationCount bounds the memory that a large transaction leaves behind.
	maxReusedOperationCount = 128
)

// fragmentTable holds the undecided fragments, and recycles the others.
type fragmentTable struct {
	*sharedState

	// byID is indexed by transaction ID. attempts has the fragments that this shard coordinates, by request ID.
	byID     hashtable.IDTable[*fragment]
	attempts hashtable.Table[requestKey, *fragment]
	// A fragment is in queues until it votes, and in reserved from a yes vote until its decision.
	queues   *ordering.Queues[*fragment]
	reserved fragmentList
	// With one free list for all sizes, the operations of every fragment would soon have outgrown its allocation.
	smallFragments, largeFragments freelist.List[fragment]
	freePlans                      economy.PlanPool
	// minStartMs is at most the startMs of each fragment in byID. It changes no result.
	minStartMs uint64
}

// allocateFragment returns an empty fragment for a command of up to sizeBytes.
func (t *fragmentTable) allocateFragment(sizeBytes int) *fragment {
	isSmall := sizeBytes <= maxSmallCommandBytes
	if f := t.getFreeList(isSmall).Pop(); f != nil {
		return f
	}
	if isSmall {
		allocated := new(struct {
			fragment
			operations [smallOperationCount]command.Operation
		})
		return allocated.initialize(allocated.operations[:0])
	}
	allocated := new(struct {
		fragment
		operations [typicalOperationCount]command.Operation
	})
	return allocated.initialize(allocated.operations[:0])
}

func (f *fragment) initialize(operations []command.Operation) *fragment {
	f.entry.Fragment, f.entry.Legs, f.participants = f, f.storage.localLegs[:0], f.storage.participants[:0]
	f.command.Legs, f.command.Operations, f.command.IDs = f.storage.legs[:0], operations, f.storage.ids[:0]
	return f
}

func (t *fragmentTable) getFreeList(isSmall bool) *freelist.List[fragment] {
	if isSmall {
		return &t.smallFragments
	}
	return &t.largeFragments
}

// attachPlan gives f a plan, unless it has one.
func (t *fragmentTable) attachPlan(f *fragment) {
	if f.plan == nil {
		f.plan = t.freePlans.TakePlan(&f.command)
	}
}

// trimFreeLists follows each tick.
func (t *fragmentTable) trimFreeLists() {
	t.largeFragments.Trim()
	t.smallFragments.Trim()
	t.freePlans.Trim()
	t.queues.Trim()
}

// prefetchLists starts to load the fragment's lists, with room for operationCount operations, into the CPU cache.
func (f *fragment) prefetchLists(operationCount int) {
	cpucache.PrefetchCapacity(f.command.Legs, len(f.storage.legs))
	cpucache.PrefetchCapacity(f.entry.Legs, 1)
	cpucache.PrefetchCapacity(f.participants, 1)
	cpucache.PrefetchCapacity(f.command.Operations, operationCount)
}

// freeFragment recycles a fragment that is neither queued nor reserved.
func (t *fragmentTable) freeFragment(f *fragment) {
	if f.tracked {
		t.byID.Delete(hashtable.ID(f.id))
		if t.isCoordinator(f) && f.command.Type.IsAction() {
			t.attempts.Delete(getRequestKey(&f.command))
		}
	}
	if f.plan != nil {
		t.freePlans.FreePlan(f.plan)
	}
	for index := range f.participants {
		f.participants[index].vote = nil
	}
	f.command.ReleaseEncoding()
	f.entry.Reset()
	f.participants = f.participants[:0]
	f.encoded, f.plan, f.joiners = nil, nil, nil
	f.tracked, f.handedOff, f.waiter = false, false, 0
	f.proposalCount, f.voteCount, f.decidingShard, f.settlementShard = 0, 0, 0, 0
	f.maxProposal, f.voteClock = 0, 0
	if cap(f.command.Operations) <= maxReusedOperationCount {
		t.getFreeList(cap(f.command.Operations) == smallOperationCount).Push(f)
	}
}

// findFragment returns the undecided fragment of transactionID, or nil.
func (t *fragmentTable) findFragment(transactionID uint64) *fragment {
	return t.byID.Get(hashtable.ID(transactionID))
}

// listFragmentIDs returns the transaction IDs of the undecided fragments that isSelected accepts, ascending.
func (t *fragmentTable) listFragmentIDs(isSelected func(*fragment) bool) (ids []uint64) {
	for id, f := range t.byID.All() {
		if isSelected(f) {
			ids = append(ids, uint64(id))
		}
	}
	slices.Sort(ids)
	return ids
}

// listOldFragmentIDs is listFragmentIDs for an age of at least pingAgeMs. While no fragment is that old, it visits the
// fragments only about once in that time.
func (t *fragmentTable) listOldFragmentIDs() []uint64 {
	if t.elapsedMs-t.minStartMs < pingAgeMs {
		return nil
	}
	for _, f := range t.byID.All() {
		cpucache.Prefetch(&f.startMs)
	}
	t.minStartMs = t.elapsedMs
	return t.listFragmentIDs(func(f *fragment) bool {
		t.minStartMs = min(t.minStartMs, f.startMs)
		return t.elapsedMs-f.startMs >= pingAgeMs
	})
}

// trackFragment records a fragment that outlives the current input.
func (t *fragmentTable) trackFragment(f *fragment) {
	if f.tracked {
		return
	}
	f.tracked, t.minStartMs = true, min(t.minStartMs, f.startMs)
	t.byID.Set(hashtable.ID(f.id), f)
	if t.isCoordinator(f) && f.command.Type.IsAction() {
		t.attempts.Set(getRequestKey(&f.command), f)
	}
}

// fragmentList links the reserved fragments in the order of their votes.
type fragmentList struct{ first, last *fragment }

func (l *fragmentList) pushBack(f *fragment) {
	f.previous, f.next = l.last, nil
	if l.last == nil {
		l.first = f
	} else {
		l.last.next = f
	}
	l.last = f
}

func (l *fragmentList) remove(f *fragment) {
	if f.previous == nil {
		l.first = f.next
	} else {
		f.previous.next = f.next
	}
	if f.next == nil {
		l.last = f.previous
	} else {
		f.next.previous = f.previous
	}
	f.previous, f.next = nil, nil
}

// prefetchFragments loads what AppendState reads of the pending fragments.
func (t *fragmentTable) prefetchFragments() {
	for _, f := range t.byID.All() {
		cpucache.Prefetch(f)
	}
	for _, f := range t.byID.All() {
		cpucache.PrefetchSlice(f.encoded)
		if cpucache.PrefetchSlice(f.participants); f.reserved {
			cpucache.Prefetch(f.plan)
		}
	}
	for f := t.reserved.first; f != nil; f = f.next {
		f.plan.Prefetch()
	}
}
