package replica

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A voter without a machine.
//
// The replica's log, term and vote are in the write-ahead log, and do not depend on the machine's files. A replica that has lost
// its machine therefore keeps its ID, votes, stores entries and answers probes, but applies nothing and so answers no caller.
// No quorum is lost, however many machines fail at once. Such a replica may have the longest log, and the others then cannot win an
// election. So it campaigns when nobody else has won for a while, starts no period of leadership, and transfers to a voter that
// has received its log. The causes differ only in how the replica gets a machine again.
//
//   - The machine needs a corrupt file, or its state is damaged in memory (phaseFailed). The leader's snapshot replaces the files,
//     and leaves the log as it is. After a read error the files may be intact, and even the last intact ones. The replica then keeps
//     the entries that follow them, and opens the machine again while no leader can send a snapshot.
//   - A machine writes when it opens, so on a disk without a free byte the open waits (phaseDeferred). The files are intact, so
//     the replica takes no snapshot and releases no entry. It opens the machine again when that open has returned.
//   - A restored shard's initial state is in a backup, which the operator deletes once the shard runs. If no replica can read
//     the backup, only the operator can help, so Raft starts only when a peer's message shows that the group has had the state
//     (phaseAwaitingPeer, then phaseFailed). Until a snapshot is installed the replica logs no entry, as a follower or as a
//     leader: a quorum that included it could commit entries whose only state is on a minority.

const (
	// failedCampaignTimeoutCount is the number of maximum election timeouts after which a replica without a machine campaigns.
	failedCampaignTimeoutCount = 2
	// blockedOpenTimeout is how long an open may take, while a write waits for disk space, before Raft starts without the machine.
	blockedOpenTimeout = time.Second
	// initialStateTimeout is how long a replica without its initial state waits for a peer or its removal, before it stops the node.
	initialStateTimeout = 30 * time.Second
	// reopenInterval is the least time from a read error to the next open of the machine.
	reopenInterval = 5 * time.Second
	// fullDiskRetentionTimeout is how long after a read error a replica keeps its log on a full disk, while an undamaged leader sends no snapshot.
	fullDiskRetentionTimeout = time.Minute
)

var errOpenBlocked = errors.New("the machine waits for disk space to open")

// handleStorageError closes the machine if err reports corruption, and otherwise stops the node.
func (g *group) handleStorageError(err error) {
	switch {
	case g.phase == phaseStopped:
	case !errors.Is(err, platform.ErrCorrupt):
		g.host.runtime.Fatal(fmt.Errorf("group %d: %w", g.id, err))
	case g.phase.runsRaft():
		g.failMachine(err)
	case g.phase == phaseOpening || g.phase == phaseAwaitingPeer:
		g.startWithoutMachine(err)
	}
}

// failMachine closes the machine, and leaves Raft as it is.
func (g *group) failMachine(cause error) {
	if g.processReady(); g.isLeader() {
		// A sole voter stays the leader.
		g.resign()
		g.endPeriod()
		for _, m := range g.members {
			g.cancelUpload(m)
		}
	}
	if !g.phase.hasLostMachine() {
		g.logger.Error("the replica's state is damaged; it keeps its log and its vote, and waits for a snapshot", "error", cause)
		g.transition(eventFailMachine, cause)
		if errors.Is(cause, ErrDamagedState) {
			g.host.counters.DamagedStateCount++
		}
	}
}

// startWithoutMachine starts Raft from the checkpoint in the descriptor, after the machine has failed to open.
func (g *group) startWithoutMachine(cause error) {
	last, members, err := g.attachRecordedCheckpoint()
	switch {
	case err == nil:
		g.failMachine(cause)
		g.startRaft(last, members)
	case g.lacksCheckpointMetadata():
		// Raft starts once a peer has answered: see peer_checkpoint.go.
		g.failMachine(cause)
	default:
		// The log does not continue from the checkpoint.
		g.abandon(errors.Join(cause, err))
	}
}

// attachRecordedCheckpoint is attachCheckpoint for the checkpoint in the descriptor.
func (g *group) attachRecordedCheckpoint() (entryID, configuration, error) {
	checkpoint := Checkpoint{g.checkpointIndex, g.checkpointMetadata}
	if checkpoint.Metadata == nil && g.initial.index > 0 && g.log.getSlot(g.initial.index+1) != nil {
		// An earlier version wrote the descriptor, but the log still has every change of the initial configuration.
		checkpoint = Checkpoint{}
	}
	return g.attachCheckpoint(checkpoint)
}

// advancePhase is called at each maintenance, and handles the events that depend on time or on the disk.
func (g *group) advancePhase() {
	switch {
	case g.phase == phaseAwaitingPeer && g.host.now-g.phaseStartTime >= initialStateTimeout:
		g.handleStorageError(g.damage)
	case g.isOpenBlocked():
		if last, members, err := g.attachRecordedCheckpoint(); err == nil {
			g.deferOpen(last, members)
		}
	case g.phase == phaseDeferred || g.isReopenDue():
		// The previous machine must have closed, and the log must have all that Raft has written.
		if g.processReady(); g.closeCallbacks == nil && g.writer.isIdle() {
			g.transition(eventClose, nil)
			g.open()
		}
	}
}

// hasFailedOnReadError reports whether the replica has lost its machine to an I/O error, which may be transient.
func (g *group) hasFailedOnReadError() bool {
	return g.phase == phaseFailed && errors.Is(g.damage, syscall.EIO)
}

// isReopenDue reports whether a replica should retry its own files after a read error, because no snapshot can replace them.
func (g *group) isReopenDue() bool {
	return g.hasFailedOnReadError() && g.host.now-g.phaseStartTime >= reopenInterval && !g.isReplacingFiles() && !g.hasUndamagedLeader()
}

// isReplacingFiles reports whether a snapshot is arriving, or the machine's files were deleted to make space for one.
func (g *group) isReplacingFiles() bool {
	return g.incoming != nil || g.deletedDirectory == g.getDirectory()
}

// hasUndamagedLeader reports whether another replica leads, and can send a snapshot.
func (g *group) hasUndamagedLeader() bool {
	return g.hasLeaderWithMachine() && !g.getMember(g.leader).isDamaged()
}

// isOpenBlocked reports whether the replica has waited too long for its machine to open.
func (g *group) isOpenBlocked() bool {
	return g.phase == phaseOpening && g.host.now-g.phaseStartTime >= blockedOpenTimeout && g.host.isWaitingForSpace()
}

func (g *group) deferOpen(last entryID, members configuration) {
	g.logger.Warn("the replica waits for disk space to open its state; it votes meanwhile")
	g.startRaftAfter(eventDeferOpen, errOpenBlocked, last, members)
}

// handleUnavailableInitialState takes an error of OpenMachine that is ErrInitialStateUnavailable.
func (g *group) handleUnavailableInitialState(err error) {
	g.transition(eventMissInitialState, err)
	switch {
	case g.log.getLastIndex() > g.initial.index:
		g.startWithoutInitialState()
	case g.isNewlyCreated && !g.isSuspect:
		g.handleStorageError(err)
	default:
		g.logger.Error("the replica has no state; the node stops unless a peer has it", "timeout", initialStateTimeout, "error", err)
	}
}

// startWithoutInitialState ends phaseAwaitingPeer.
func (g *group) startWithoutInitialState() {
	g.startWithoutMachine(fmt.Errorf("the machine's files are missing: %w: %w", platform.ErrCorrupt, g.damage))
}

// hasNeverHadState reports whether the replica has no machine, and neither a snapshot nor an entry shows that there has been one.
func (g *group) hasNeverHadState() bool {
	return g.phase.hasLostMachine() && g.origin == originGenesis && g.lastEntry.index <= g.initial.index
}

// mayCampaignDespiteDamage gives the replicas with a working machine the time to win an election.
func (g *group) mayCampaignDespiteDamage() bool {
	return !g.phase.hasLostMachine() || g.election.silence >= failedCampaignTimeoutCount*g.host.tuning.MaxElectionTimeout
}

// skipEntries is dispatchEntries without a machine.
func (g *group) skipEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if g.dispatched = getEntryID(entry); entry.GetType() != raftpb.EntryNormal {
			g.applyConfigurationChange(entry)
		}
	}
}

// releaseSkippedEntries lets the log be truncated as after a checkpoint, if the leader's machine has the entries.
// Otherwise the log and the damaged files may be all that is left of them.
func (g *group) releaseSkippedEntries() {
	if g.hasLeaderWithMachine() && g.incoming == nil && !g.keepsLogForOwnFiles() {
		g.noteCheckpoint(newCheckpoint(g.dispatched, g.configuration))
	}
}

// keepsLogForOwnFiles reports whether the replica still counts on its files after a read error. They are useless without the entries, and
// the leader may have damage that is not yet found. But the log is that of the whole node, so under an undamaged leader it has a limit.
func (g *group) keepsLogForOwnFiles() bool {
	if !g.hasFailedOnReadError() || g.deletedDirectory == g.getDirectory() {
		return false
	}
	h := g.host
	lastSegment := h.log.Stats().LastSegment
	keptBytes := int64(lastSegment-min(lastSegment, g.getSegmentAfter(g.checkpointIndex))) * h.tuning.SegmentBytes
	lacksSpace := h.disk.isFull && h.now-g.phaseStartTime >= fullDiskRetentionTimeout
	return !g.hasUndamagedLeader() || keptBytes <= 4*h.tuning.MaxLogBytes && !lacksSpace
}

// hasLeaderWithMachine reports whether another replica leads, and its machine has not failed.
func (g *group) hasLeaderWithMachine() bool {
	// A leader's first heartbeat precedes its first commit.
	leader := g.getMember(g.leader)
	return leader != nil && !g.isLeader() && g.dispatched.term == g.hardState.term && leader.damageLevel != damageFailed
}
