package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Failed machines.
//
// A machine that needs a corrupt file can neither open nor apply. The replica's log, term and vote are in the
// write-ahead log, and are intact. The replica therefore closes only the machine: it keeps its ID, votes, stores
// entries and answers probes, but applies nothing and so answers no caller. The leader sends it a snapshot, which
// replaces the machine's files and leaves the log as it is. No quorum is lost, however many machines fail at once.
//
// Such a replica may have the longest log, and the others then cannot win an election. So it campaigns when nobody else
// has won for a while, starts no period of leadership, and transfers to a voter that has received its log.

// failedCampaignTimeoutCount is the number of maximum election timeouts after which a replica with a failed machine campaigns.
const failedCampaignTimeoutCount = 2

// handleStorageError closes the machine if err reports corruption, and otherwise stops the node.
func (g *group) handleStorageError(err error) {
	switch {
	case g.isStopped:
	case !errors.Is(err, platform.ErrCorrupt):
		g.host.runtime.Fatal(fmt.Errorf("group %d: %w", g.id, err))
	case g.raft != nil:
		g.failMachine(err)
	case g.applier != nil:
		g.startWithoutMachine(err)
	}
}

// failMachine closes the machine, and leaves Raft running.
func (g *group) failMachine(cause error) {
	if g.processReady(); g.isLeader() {
		// A sole voter stays the leader.
		g.resign()
		g.endPeriod()
		for _, m := range g.members {
			g.cancelUpload(m)
		}
	}
	if !g.hasFailedMachine() {
		g.logger.Error("the replica's state is damaged; it keeps its log and its vote, and waits for a snapshot", "error", cause)
		g.closeApplier(func() {})
		g.damage, g.damageLevel = cause, damageFailed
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

func (g *group) hasFailedMachine() bool { return g.damageLevel == damageFailed }

// mayCampaignDespiteDamage gives the replicas with a working machine the time to win an election.
func (g *group) mayCampaignDespiteDamage() bool {
	return !g.hasFailedMachine() || g.election.silence >= failedCampaignTimeoutCount*g.host.tuning.MaxElectionTimeout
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
	if g.hasLeaderWithMachine() && g.incoming == nil {
		g.noteCheckpoint(newCheckpoint(g.dispatched, g.configuration))
	}
}

// hasLeaderWithMachine reports whether another replica leads, and its machine has not failed.
func (g *group) hasLeaderWithMachine() bool {
	// A leader's first heartbeat precedes its first commit.
	leader := g.getMember(g.leader)
	return leader != nil && !g.isLeader() && g.dispatched.term == g.hardState.term && leader.damageLevel != damageFailed
}
