package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// evaluateFragment checks the guards of a fragment whose turn has come, and votes unless the answer
// depends on how an earlier voter ends.
func (t *transactionProtocol) evaluateFragment(f *fragment) (voted bool) {
	if t.isQueuedDecision(f) && f.voteCount == 0 {
		return false
	}
	t.fragments.attachPlan(f)
	verdict, refusal := t.checkGuardsWithinBudget(f)
	if verdict == economy.VerdictWait {
		if refusal = t.peers.findSilentHolder(f); refusal == nil {
			t.markWaiting(f)
			return false
		}
	}
	t.fragments.queues.Remove(&f.entry)
	switch {
	case refusal != nil:
		t.refuseFragment(f, refusal)
	case f.isBarrier():
		t.observer.RetryReads(f.command.Actor)
		t.respond(f.waiter, t.beginResponse(t.clock.Value()))
		t.fragments.freeFragment(f)
	case t.isQueuedDecision(f):
		t.scratch.effects.Reset()
		t.finishHandoff(f, handoffHeader{vote: f.participants[0].vote}, verdict, nil)
		t.fragments.freeFragment(f)
	case !t.isCoordinator(f):
		t.reserve(f)
		t.sendMessage(getCoordinator(f.id), f.plan.AppendVote(t.beginMessage(messageVoteYes, f.id, f.voteClock)))
	case f.voteCount == len(f.participants):
		t.decideTransaction(f)
	default:
		t.reserve(f)
	}
	return true
}

func (t *transactionProtocol) checkGuards(f *fragment) (economy.Verdict, *meridianv1.Error) {
	switch {
	case f.command.Type == command.TypeRead:
		return t.readBudget.evaluateRead(f)
	case f.command.Type == command.TypeFreezeAccount && t.freezes.blocksUnfreeze(&f.command):
		return economy.VerdictNo, newUnconfirmedFreezeError(f.command.Actor)
	case f.command.Type == command.TypePublishCatalog:
		if refusal := t.catalogs.checkPublication(&f.command); refusal != nil {
			return economy.VerdictNo, refusal
		}
		return t.economy.Evaluate(&f.command, f.plan)
	case f.command.HasMoveLimit && f.command.Type == command.TypeTransaction:
		return t.moveBudget.evaluateLimitedMove(f)
	case !f.isBarrier():
		return t.economy.Evaluate(&f.command, f.plan)
	case t.economy.HasReservations(f.command.Actor):
		return economy.VerdictWait, nil
	default:
		return economy.VerdictYes, nil
	}
}

// refuseFragment votes no. Unless f is a read, it must not have voted on a participant, and must not
// have been handed off on the coordinator.
func (t *transactionProtocol) refuseFragment(f *fragment, refusal *meridianv1.Error) {
	if f.command.Type == command.TypeSettlement {
		t.settlements.reportBlockedPayees(f)
	}
	if t.isCoordinator(f) {
		t.handleRefusal(f, t.id, t.clock.Value(), refusal)
		return
	}
	t.sendRefusal(f.id, refusal)
	t.release(f)
	t.discardFragment(f)
}
