package shard

import (
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/economy"
)

// A transaction that only pays into accounts of one other shard is handed off to it, like an order to its book.
// That shard credits the accounts at once, ahead of their queues, and never reserves them. Payments into a busy
// wallet therefore neither wait for its debits nor delay its reads, and need two messages instead of four.
//
// Such a credit has no position, so waiting for a reservation could deadlock. The shard declines instead, and
// the coordinator starts a new attempt in which that shard is a participant.

// isRemoteCredit reports whether all that f does on other shards is to pay into accounts of one of them.
func (s *Shard) isRemoteCredit(f *fragment) bool {
	c := &f.command
	if c.Type != command.TypeTransaction || len(f.participants) != 1 {
		return false
	}
	for _, leg := range c.Legs {
		if !leg.Deposit && !s.slots.Contains(command.AccountSlot(leg.Account)) {
			return false
		}
	}
	for index := range c.Operations {
		if !s.slots.Contains(command.AccountSlot(c.Operations[index].Account)) {
			return false
		}
	}
	return !economy.NeedsVotes(c)
}

// handOffCredits first checks the limits of the whole transaction, because it cannot be refused afterwards.
func (s *Shard) handOffCredits(f *fragment) {
	if refusal := s.economy.Decide(&f.command, f.plan, nil, s.beginActionResult(f.id)); refusal != nil {
		s.abortTransaction(f, s.clock.Value(), refusal)
		return
	}
	s.handOff(f, int64(len(f.command.Legs)-len(f.entry.Legs)))
}

// decideCredits decides another shard's transaction that credits legCount accounts. Fewer are local after a split.
func (s *Shard) decideCredits(f *fragment, transactionID uint64, legCount int64) {
	s.selectLocalLegs(f)
	s.attachPlan(f)
	verdict := economy.VerdictWait
	if int64(len(f.entry.Legs)) == legCount {
		verdict, _ = s.economy.Evaluate(&f.command, f.plan)
	}
	if verdict != economy.VerdictYes {
		s.sendMessage(getCoordinator(transactionID), s.beginMessage(messageDecline, transactionID, s.clock.Value()))
		return
	}
	timestamp := s.clock.IssueTimestamp()
	s.scratch.effects.Reset()
	s.economy.Commit(&f.command, f.plan, nil, nil, &s.scratch.effects)
	s.recordEffects(&f.command, transactionID, timestamp)
	s.sendMessage(getCoordinator(transactionID), s.beginMessage(messageOutcome, transactionID, timestamp))
}

// handleDecline replaces the attempt declined with one that is ordered on both shards.
func (s *Shard) handleDecline(declined *fragment) {
	f := s.allocateFragment()
	s.release(declined)
	_ = f.decode(declined.encoded) // These bytes have been decoded before.
	f.waiter, f.joiners = declined.waiter, declined.joiners
	s.discardFragment(declined)
	s.routeTransaction(f)
	s.startAttempt(f)
}
