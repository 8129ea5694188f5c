package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

const (
	// maxMoveBytes bounds the items of the commands with HasMoveLimit: those of one log entry, those that are reserved, and
	// those that are queued for one peer.
	maxMoveBytes = 2 << 20
	// smallMoveBytes is what a command may move even if the budget is exhausted.
	smallMoveBytes = 64 << 10
)

// moveBudget counts the items that transactions move or burn. A request of a hundred bytes can move 20 MiB, which every
// replica holds in a plan, a message and a record. The counts are equal on all replicas.
//
// Two transactions can exhaust each other's budget. That is no livelock, because the gateway submits a refused command
// again without HasMoveLimit, one at a time (journal/large-move-budget.md).
type moveBudget struct{ entryBytes, heldBytes int }

// evaluateLimitedMove is economy.Evaluate within the move budget.
func (s *Shard) evaluateLimitedMove(f *fragment) (economy.Verdict, *meridianv1.Error) {
	usedBytes := max(s.moveBudget.entryBytes, s.moveBudget.heldBytes)
	s.visitAwaitedShards(f, func(peer command.ShardID) { usedBytes = max(usedBytes, s.channels.GetOutboxBytes(peer)) })
	verdict, movedBytes, refusal := s.economy.EvaluateWithinLimit(&f.command, f.plan, max(smallMoveBytes, maxMoveBytes-usedBytes))
	// A refusal counts, which bounds the time that an entry spends on them. VerdictWait must change no state.
	if verdict != economy.VerdictWait {
		s.moveBudget.entryBytes += movedBytes
	}
	return verdict, refusal
}
