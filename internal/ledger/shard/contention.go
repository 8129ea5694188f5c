package shard

import "github.com/dovetailforge/meridian/internal/ledger/command"

// A wait for a reservation lasts about two consensus rounds. If the waiter then made a reservation that the next
// fragment had to wait for, an account would serve one fragment in two rounds, and a longer queue would only grow.
// Three rules keep the waits from adding up (journal/design/contention.md):
//
//   - A transaction is handed off only if it can vote at once, and nothing waits on its local accounts. Otherwise its
//     coordinator votes last, and so decides without reserving.
//   - After a decline, the declining shard votes last. It queues the decision at the transaction's position, and takes it once
//     the coordinator's vote has come. Until then either shard may cancel, and afterwards only the deciding one.
//   - A fragment that ends when it votes needs no turn. It is evaluated as soon as it exists or has all the other votes, and
//     again together with each waiter ahead of it. Its position only keeps later reservations from starving it.

func (s *sharedState) hasContentionRules() bool { return s.entryVersion >= command.EntryVersion3 }

// mayEndOnAccounts reports whether any shard of the accounts of c can decide it.
func mayEndOnAccounts(c *command.Command) bool {
	return c.Type == command.TypeTransaction || c.Type == command.TypeRead && !c.UsesBook()
}

// endsWhenItVotes reports whether f is a barrier or a transaction or read that needs only this shard's vote.
func (t *transactionProtocol) endsWhenItVotes(f *fragment) bool {
	return f.isBarrier() ||
		mayEndOnAccounts(&f.command) && (t.isCoordinator(f) || t.isQueuedDecision(f)) &&
			f.decidingShard == 0 && f.voteCount == len(f.participants)
}

func (t *transactionProtocol) mayOvertake(f *fragment) bool {
	return t.hasContentionRules() && t.endsWhenItVotes(f)
}

// markWaiting records that f has met a reservation.
func (t *transactionProtocol) markWaiting(f *fragment) {
	if t.hasContentionRules() {
		t.fragments.queues.MarkWaiting(&f.entry, t.endsWhenItVotes(f))
	}
}

// tryVoteFirst reports whether the new attempt f, which is to be handed off to the shard of its other accounts, has
// voted. If not, it has made that shard a participant.
func (t *transactionProtocol) tryVoteFirst(f *fragment) bool {
	if t.proposePosition(f, true); !t.fragments.queues.HasWaiter(&f.entry) && t.evaluateAfterReads(f) {
		return true
	}
	f.participants, f.decidingShard = append(f.participants, participant{shard: f.decidingShard}), 0
	return false
}

// isDecidedOnAccounts reports whether the coordinator's fragment f leaves the decision to the shard of its other accounts.
func (f *fragment) isDecidedOnAccounts() bool { return f.decidingShard != 0 && !f.command.UsesBook() }

// isQueuedDecision reports whether f came in a messagePrepareDecision.
func (t *transactionProtocol) isQueuedDecision(f *fragment) bool {
	return len(f.participants) > 0 && !t.isCoordinator(f)
}

// handOffToQueuedDecision sends the coordinator's vote. It is no messageActionHandoff, because it must have no effect if the other
// shard has refused meanwhile.
func (t *transactionProtocol) handOffToQueuedDecision(f *fragment) {
	f.participants, f.voteCount = f.participants[:0], 0
	t.sendHandoff(f, f.plan.AppendVote(t.beginMessage(messageVoteYes, f.id, t.clock.Value())))
}
