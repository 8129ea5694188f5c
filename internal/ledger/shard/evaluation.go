package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// evaluateFragment checks the guards of a fragment whose turn has come, and votes unless the answer
// depends on how an earlier voter ends.
func (s *Shard) evaluateFragment(f *fragment) (voted bool) {
	if s.isQueuedDecision(f) && f.voteCount == 0 {
		return false
	}
	s.attachPlan(f)
	verdict, refusal := s.checkGuards(f)
	if verdict == economy.VerdictWait {
		if refusal = s.findSilentHolder(f); refusal == nil {
			s.markWaiting(f)
			return false
		}
	}
	s.queues.Remove(&f.entry)
	switch {
	case refusal != nil:
		s.refuseFragment(f, refusal)
	case f.isBarrier():
		s.observer.RetryReads(f.command.Actor)
		s.respond(f.waiter, s.beginResponse(s.clock.Value()))
		s.freeFragment(f)
	case s.isQueuedDecision(f):
		s.scratch.effects.Reset()
		s.finishHandoff(f, handoffHeader{vote: f.participants[0].vote}, verdict, nil)
		s.freeFragment(f)
	case !s.isCoordinator(f):
		s.reserve(f)
		s.sendMessage(getCoordinator(f.id), f.plan.AppendVote(s.beginMessage(messageVoteYes, f.id, f.voteClock)))
	case f.voteCount == len(f.participants):
		s.decideTransaction(f)
	default:
		s.reserve(f)
	}
	return true
}

func (s *Shard) checkGuards(f *fragment) (economy.Verdict, *meridianv1.Error) {
	switch {
	case f.command.Type == command.TypeRead:
		return s.evaluateRead(f)
	case f.command.Type == command.TypeFreezeAccount && s.blocksUnfreeze(&f.command):
		return economy.VerdictNo, newUnconfirmedFreezeError(f.command.Actor)
	case f.command.HasMoveLimit:
		return s.evaluateLimitedMove(f)
	case !f.isBarrier():
		return s.economy.Evaluate(&f.command, f.plan)
	case s.economy.HasReservations(f.command.Actor):
		return economy.VerdictWait, nil
	default:
		return economy.VerdictYes, nil
	}
}

// refuseFragment votes no. Unless f is a read, it must not have voted on a participant, and must not
// have been handed off on the coordinator.
func (s *Shard) refuseFragment(f *fragment, refusal *meridianv1.Error) {
	if f.command.Type == command.TypeSettlement {
		s.reportBlockedPayees(f)
	}
	if s.isCoordinator(f) {
		s.abortTransaction(f, s.clock.Value(), refusal)
		return
	}
	s.sendRefusal(f.id, refusal)
	s.release(f)
	s.discardFragment(f)
}
