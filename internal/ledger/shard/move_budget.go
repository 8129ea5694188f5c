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
// again with a reservation of package movequeue, to which the budget does not apply (journal/design/reservation-tree.md).
type moveBudget struct {
	*sharedState
	fragments *fragmentTable
	peers     *peerMonitor

	entryBytes, heldBytes int
}

// evaluateLimitedMove is economy.Evaluate within the move budget.
func (b *moveBudget) evaluateLimitedMove(f *fragment) (economy.Verdict, *meridianv1.Error) {
	if reservedBytes := f.command.ReservedMoveBytes; reservedBytes != 0 {
		verdict, _, refusal := b.economy.EvaluateWithinLimit(&f.command, f.plan, int(reservedBytes))
		return verdict, refusal
	}
	limitBytes := b.getMoveLimit(f, b.heldBytes)
	verdict, movedBytes, refusal := b.economy.EvaluateWithinLimit(&f.command, f.plan, limitBytes)
	// A reservation that awaits a silent shard can last for a whole outage, so it does not count against moves among the other
	// shards. Finding those visits every reservation, which only a move above limitBytes pays for.
	if movedBytes > limitBytes && b.channels.HasSilentPeer() && !b.awaitsSilentShard(f) {
		if higherLimitBytes := b.getMoveLimit(f, b.heldBytes-b.sumBlockedMoveBytes()); higherLimitBytes >= movedBytes {
			verdict, movedBytes, refusal = b.economy.EvaluateWithinLimit(&f.command, f.plan, higherLimitBytes)
		}
	}
	// A refusal counts, which bounds the time that an entry spends on them. VerdictWait must change no state.
	if verdict != economy.VerdictWait {
		b.entryBytes += movedBytes
	}
	return verdict, refusal
}

// getMoveLimit returns the bytes that f may move if reservations use heldBytes of the budget.
func (b *moveBudget) getMoveLimit(f *fragment, heldBytes int) int {
	usedBytes := max(b.entryBytes, heldBytes)
	b.peers.visitAwaitedShards(f, func(peer command.ShardID) { usedBytes = max(usedBytes, b.channels.GetOutboxBytes(peer)) })
	return max(smallMoveBytes, maxMoveBytes-usedBytes)
}

// sumBlockedMoveBytes returns the part of moveBudget.heldBytes whose transactions await a silent shard.
func (b *moveBudget) sumBlockedMoveBytes() (blockedBytes int) {
	for holder := b.fragments.reserved.first; holder != nil; holder = holder.next {
		if b.awaitsSilentShard(holder) {
			blockedBytes += holder.plan.GetMovedBytes()
		}
	}
	return blockedBytes
}

func (b *moveBudget) awaitsSilentShard(f *fragment) (isSilent bool) {
	b.peers.visitAwaitedShards(f, func(peer command.ShardID) { isSilent = isSilent || b.channels.GetSilenceMs(peer) > 0 })
	return isSilent
}
