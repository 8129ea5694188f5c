package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// slackSegmentCount segments before the current one are always kept, so that a new leader can serve a
// follower that is slightly behind its checkpoint.
const slackSegmentCount = 2

// maxFollowerLagEntryCount is the number of committed entries, a few seconds of a busy shard, that a follower may
// lack without saving a checkpoint once it has them.
const maxFollowerLagEntryCount = 1024

// checkpointState schedules a group's checkpoints: see checkpoint_schedule.go.
type checkpointState struct {
	// isBusy is set while the machine saves or exports.
	isBusy      bool
	isRequested bool
	lastTime    time.Duration
	// dispatchedBytes is the size of the entries that were dispatched since lastTime.
	dispatchedBytes int64
	// catchUpIndex is the last entry of a replay or of a follower's backlog. The schedule does not bound the age of
	// those entries, so a checkpoint is due as soon as they are applied.
	catchUpIndex uint64
}

func (c *checkpointState) reset(h *Host) { c.lastTime, c.dispatchedBytes = h.now, 0 }

// observeLeaderCommit notes the commit index of a leader's append.
func (g *group) observeLeaderCommit(commitIndex uint64) {
	if commitIndex > g.dispatched.index+maxFollowerLagEntryCount {
		g.checkpoints.catchUpIndex = max(g.checkpoints.catchUpIndex, commitIndex)
	}
}

// needsCatchUpCheckpoint reports whether the machine has applied catchUpIndex, and no checkpoint includes it.
func (g *group) needsCatchUpCheckpoint() bool {
	index := g.checkpoints.catchUpIndex
	return index > max(g.checkpointIndex, g.initial.index) && index <= g.getAppliedIndex()
}

func (g *group) canStartCheckpoint() bool {
	return g.phase == phaseRunning && !g.checkpoints.isBusy && !g.host.disk.isExhausted
}

func (g *group) startRequestedCheckpoint() {
	if g.checkpoints.isRequested && g.canStartCheckpoint() {
		g.saveCheckpoint(g.finishMachineWork)
	}
}

// saveCheckpoint saves the state after the dispatched entries, then calls next, which ends with finishMachineWork.
func (g *group) saveCheckpoint(next func()) {
	a, checkpoint := g.applier, newCheckpoint(g.dispatched, g.configuration)
	g.checkpoints.isBusy, g.checkpoints.isRequested = true, false
	g.checkpoints.reset(g.host)
	a.postToMachine(func() {
		a.machine.SaveCheckpoint(checkpoint, func(err error) {
			if err != nil {
				a.fail(fmt.Errorf("save checkpoint %d: %w", checkpoint.Index, err))
				return
			}
			a.postToLoop(func() {
				g.noteCheckpoint(checkpoint)
				next()
			})
		})
	})
}

func (g *group) finishMachineWork() {
	g.checkpoints.isBusy = false
	g.startRequestedCheckpoint()
}

// noteCheckpoint updates the descriptor, which is written before the log is truncated.
func (g *group) noteCheckpoint(checkpoint Checkpoint) {
	if checkpoint.Index > g.initial.index {
		g.checkpointIndex, g.checkpointMetadata, g.origin, g.genesis = checkpoint.Index, checkpoint.Metadata, originCheckpoint, nil
	}
}

func (h *Host) getLogBytes() int64 {
	return int64(h.log.Stats().LastSegment-h.firstSegment+1) * h.tuning.SegmentBytes
}

// getSegmentAfter returns the oldest segment with a retained entry after index, or the maximum value.
func (g *group) getSegmentAfter(index uint64) uint64 {
	if slot := g.log.getSlot(max(index, g.log.base.index) + 1); slot != nil {
		return slot.location.Segment
	}
	return math.MaxUint64
}

// getSegmentForMachine returns the oldest segment that the machine needs, or that the snapshot which replaces it does.
func (g *group) getSegmentForMachine() uint64 {
	if g.incoming != nil {
		return g.getSegmentAfter(min(g.checkpointIndex, g.incoming.checkpoint.index))
	}
	return g.getSegmentAfter(g.checkpointIndex)
}

// releaseSegments truncates the log before the oldest entry that a machine, a follower or a reader needs.
func (h *Host) releaseSegments() {
	h.updateLogReaders()
	lastSegment := h.log.Stats().LastSegment
	firstNeeded := lastSegment - min(lastSegment, slackSegmentCount)
	for _, g := range h.groups {
		if firstNeeded <= h.firstSegment {
			return
		}
		firstNeeded = min(firstNeeded, g.getSegmentForMachine(), g.getSegmentForFollowers(lastSegment), g.getSegmentForReaders(lastSegment))
	}
	for _, g := range h.removedReplicas {
		firstNeeded = min(firstNeeded, g.getSegmentForReaders(lastSegment))
	}
	if firstNeeded <= h.firstSegment {
		return
	}
	for _, g := range slices.Concat(h.groups, h.removedReplicas) {
		g.log.dropSegments(firstNeeded)
	}
	h.firstSegment, h.writes.firstSegment = firstNeeded, firstNeeded
	h.writes.addRecords(nil, h.encodeHostState()...)
}

// getSegmentForFollowers returns the oldest segment that a leader keeps for its followers. A follower that
// needs more than MaxLogBytes gets a snapshot instead. One that is receiving a snapshot may hold four times
// that, because it could otherwise never catch up.
//
// A follower keeps what the slowest member lacks too, because that member's machine may become the only intact one.
func (g *group) getSegmentForFollowers(lastSegment uint64) uint64 {
	firstNeeded, tuning := uint64(math.MaxUint64), &g.host.tuning
	if g.host.disk.isFull {
		return firstNeeded
	}
	if !g.phase.runsRaft() || g.phase.hasLostMachine() && !g.hasLeaderWithMachine() {
		// No machine is known to have these entries, so the logs may be their only copy.
		return g.getSegmentAfter(g.replicatedIndex)
	}
	getSegmentWithinLimit := func(index uint64, limitBytes int64) uint64 {
		return max(g.getSegmentAfter(index), lastSegment-min(lastSegment, uint64(limitBytes/tuning.SegmentBytes)))
	}
	if g.phase.hasLostMachine() || g.damage != nil && !g.isLeader() {
		// It waits for a snapshot, and may have been the leader, with the higher limit. Without a machine, releaseSkippedEntries
		// advances its checkpoint.
		return getSegmentWithinLimit(g.replicatedIndex, 4*tuning.MaxLogBytes)
	}
	if !g.isLeader() {
		return getSegmentWithinLimit(g.replicatedIndex, tuning.MaxLogBytes)
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		m := g.getMember(ID(id))
		index, limitBytes := progress.Match, tuning.MaxLogBytes
		switch {
		case m.upload != nil && !m.upload.isOffered:
			// postponeOffer may wait for the entries before the snapshot.
			limitBytes *= 4
		case m.upload != nil:
			index, limitBytes = max(index, m.upload.checkpoint.index), 4*limitBytes
		case m.isCatchingUpFromSnapshot && m.isActive():
			limitBytes *= 4
		}
		if !m.isMissing {
			firstNeeded = min(firstNeeded, getSegmentWithinLimit(index, limitBytes))
		}
	})
	return firstNeeded
}

// updateReplicatedIndex is called on the leader.
func (g *group) updateReplicatedIndex() {
	g.replicatedIndex = g.hardState.commit
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		m := g.getMember(ID(id))
		if !m.isMissing {
			g.replicatedIndex = min(g.replicatedIndex, progress.Match)
		}
		// A damaged member goes on logging during the export, and can install the snapshot only while its log continues from it.
		if m.upload != nil && m.upload.transferID != 0 {
			g.replicatedIndex = min(g.replicatedIndex, m.upload.startIndex)
		}
	})
}
