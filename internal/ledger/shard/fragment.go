package shard

import (
	"encoding/binary"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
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
	// tracked is true once the fragment is in Shard.fragments. One that ends at once never is.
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
}

type participant struct {
	shard command.ShardID
	vote  []byte
}

// requestKey identifies a request.
type requestKey struct {
	actor uint64
	id    command.RequestID
}

// Hash implements hashtable.Key.
func (k requestKey) Hash() uint64 {
	return hashtable.HashPair(k.actor, hashtable.HashPair(binary.LittleEndian.Uint64(k.id[:]), binary.LittleEndian.Uint64(k.id[8:])))
}

func getRequestKey(c *command.Command) requestKey { return requestKey{c.Actor, c.RequestID} }

func (f *fragment) decode(encoded []byte) error {
	f.encoded = encoded
	return f.command.Decode(encoded)
}

// isBarrier reports whether the fragment only waits until nothing is reserved on its account.
func (f *fragment) isBarrier() bool { return f.command.Type == command.TypeQuery }

// maxReusedOperationCount bounds the memory that a large transaction leaves behind.
const maxReusedOperationCount = 128

func (s *Shard) allocateFragment() *fragment {
	if f := s.freeFragments.Pop(); f != nil {
		return f
	}
	f := &fragment{}
	f.entry.Fragment = f
	return f
}

// attachPlan gives f a plan, unless it has one.
func (s *Shard) attachPlan(f *fragment) {
	if f.plan != nil {
		return
	}
	if f.plan = s.freePlans.Pop(); f.plan == nil {
		f.plan = &economy.Plan{}
	}
}

// prefetchFreePlans starts to load the two plans that attachPlan will return next: the second, and the lists of the first.
func (s *Shard) prefetchFreePlans() {
	if second := s.freePlans.Peek(1); second != nil {
		s.freePlans.Peek(0).Prefetch()
		cpucache.Prefetch(second)
	}
}

// trimFreeLists follows each tick.
func (s *Shard) trimFreeLists() {
	s.freeFragments.Trim()
	s.freePlans.Trim()
	s.queues.Trim()
}

// prefetchLists starts to load the fragment's lists, with room for operationCount operations, into the CPU cache.
func (f *fragment) prefetchLists(operationCount int) {
	const typicalLegCount = 2
	cpucache.PrefetchCapacity(f.command.Legs, typicalLegCount)
	cpucache.PrefetchCapacity(f.entry.Legs, 1)
	cpucache.PrefetchCapacity(f.participants, 1)
	cpucache.PrefetchCapacity(f.command.Operations, operationCount)
}

// freeFragment recycles a fragment that is neither queued nor reserved.
func (s *Shard) freeFragment(f *fragment) {
	if f.tracked {
		s.fragments.Delete(hashtable.ID(f.id))
		if s.isCoordinator(f) && f.command.Type.IsAction() {
			s.attempts.Delete(getRequestKey(&f.command))
		}
	}
	if f.plan != nil && !f.plan.IsLarge() {
		s.freePlans.Push(f.plan)
	}
	clear(f.participants)
	f.command.Reset()
	f.entry.Reset()
	f.encoded, f.plan, f.participants, f.joiners = nil, nil, f.participants[:0], nil
	f.tracked, f.handedOff, f.waiter = false, false, 0
	f.proposalCount, f.voteCount, f.decidingShard, f.settlementShard = 0, 0, 0, 0
	f.maxProposal, f.voteClock = 0, 0
	if cap(f.command.Operations) <= maxReusedOperationCount {
		s.freeFragments.Push(f)
	}
}

// findFragment returns the undecided fragment of transactionID, or nil.
func (s *Shard) findFragment(transactionID uint64) *fragment {
	return s.fragments.Get(hashtable.ID(transactionID))
}

// listFragmentIDs returns the transaction IDs of the undecided fragments that isSelected accepts, ascending.
func (s *Shard) listFragmentIDs(isSelected func(*fragment) bool) (ids []uint64) {
	for id, f := range s.fragments.All() {
		if isSelected(f) {
			ids = append(ids, uint64(id))
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *Shard) isCoordinator(f *fragment) bool { return getCoordinator(f.id) == s.id }

// trackFragment records a fragment that outlives the current input.
func (s *Shard) trackFragment(f *fragment) {
	if f.tracked {
		return
	}
	f.tracked = true
	s.fragments.Set(hashtable.ID(f.id), f)
	if s.isCoordinator(f) && f.command.Type.IsAction() {
		s.attempts.Set(getRequestKey(&f.command), f)
	}
}

// selectLocalLegs sets the legs of the fragment's queue entry to those on this shard.
func (s *Shard) selectLocalLegs(f *fragment) {
	f.entry.Legs = f.entry.Legs[:0]
	for _, leg := range f.command.Legs {
		if s.slots.Contains(command.AccountSlot(leg.Account)) {
			f.entry.Legs = append(f.entry.Legs, leg)
		}
	}
}

// proposePosition gives a new fragment a position after every fragment that the shard knows of.
func (s *Shard) proposePosition(f *fragment, sequenced bool) {
	f.startMs = s.elapsedMs
	f.entry.Position = ordering.Position{Timestamp: s.clock.IssueTimestamp(), TransactionID: f.id}
	f.entry.Sequenced = sequenced
}

// queueFragment evaluates a new fragment if it can, and otherwise leaves it to wait for its turn.
func (s *Shard) queueFragment(f *fragment) {
	if !s.mayOvertake(f) {
		if s.queues.Submit(&f.entry) {
			s.trackFragment(f)
		}
	} else if !s.evaluateFragment(f) {
		s.queues.Insert(&f.entry)
		s.trackFragment(f)
	}
}

// reserve makes a fragment that votes yes hold what its plan needs.
func (s *Shard) reserve(f *fragment) {
	s.trackFragment(f)
	s.economy.Reserve(&f.command, f.plan)
	f.reserved, f.voteClock = true, s.clock.Value()
	s.reserved.pushBack(f)
	if len(f.participants) != 1 {
		// The vote of a sole participant usually comes next, and frees the plan again.
		s.prefetchFreePlans()
	}
	s.readBudget.heldBytes += f.plan.GetViewBytes()
	s.moveBudget.heldBytes += f.plan.GetMovedBytes()
}

// release takes a fragment out of the queues and gives up its reservations. The fragment stays
// marked as reserved until discardFragment, which comes after its effects are applied.
func (s *Shard) release(f *fragment) {
	s.queues.Remove(&f.entry)
	if f.reserved {
		s.economy.Release(&f.command, f.plan)
		s.reserved.remove(f)
		s.readBudget.heldBytes -= f.plan.GetViewBytes()
		s.moveBudget.heldBytes -= f.plan.GetMovedBytes()
	}
}

// discardFragment ends a released fragment and wakes what waited for its reservations.
func (s *Shard) discardFragment(f *fragment) {
	if f.reserved {
		f.reserved = false
		for _, leg := range f.entry.Legs {
			s.queues.Wake(leg.Account)
			s.observer.RetryReads(leg.Account)
		}
	}
	s.freeFragment(f)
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
