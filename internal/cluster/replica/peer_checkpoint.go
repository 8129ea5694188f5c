package replica

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A descriptor of an earlier version lacks the term and the configuration of its checkpoint, until the machine has opened
// once. If that open fails or waits for space, Raft cannot start from the descriptor, so the replica asks its peers.
//
// A peer answers with a committed entry and its own configuration, which has every change up to that entry and may have later ones.
// The replica skips those in its log. A configuration that is ahead of the log cannot elect it: each quorum of that configuration
// includes a voter that holds the change's entry. The answer is not stored, because the descriptor also says which entries the
// machine's files need.

func (g *group) lacksCheckpointMetadata() bool {
	return g.checkpointIndex > g.initial.index && g.checkpointMetadata == nil
}

func (g *group) needsPeerCheckpoint() bool {
	return g.raft == nil && g.lacksCheckpointMetadata() && (g.hasFailedMachine() || g.isOpenBlocked())
}

// queryCheckpoint asks the replica on node, whatever its ID is.
func (g *group) queryCheckpoint(node platform.NodeID) {
	if g.needsPeerCheckpoint() && node != g.host.options.NodeID {
		g.sendMessage(message{kind: messageCheckpointQuery, to: ID(node) << 32, number: g.checkpointIndex})
	}
}

// handleMessageBeforeStart asks each peer that sends a message, because the replica knows no members.
func (g *group) handleMessageBeforeStart(m *message) {
	if m.kind != messageCheckpointReply {
		g.queryCheckpoint(m.from.Node())
	} else if g.needsPeerCheckpoint() {
		g.startFromPeerCheckpoint(m.entry, m.configuration)
	}
}

// handleCheckpointQuery answers with the committed entry that is nearest to the requested index.
func (g *group) handleCheckpointQuery(m *message) {
	if g.processReady(); g.raft == nil || g.configuration.index == 0 {
		return
	}
	index := min(max(m.number, g.log.base.index), g.dispatched.index)
	if term, err := g.log.Term(index); err == nil {
		g.sendMessage(message{kind: messageCheckpointReply, to: m.from, entry: entryID{term, index}, configuration: g.configuration})
	}
}

func (g *group) startFromPeerCheckpoint(committed entryID, members configuration) {
	// If the peer has truncated its log beyond the checkpoint, the local log may have the term of an earlier committed entry.
	index := max(g.checkpointIndex, g.log.base.index+1)
	if slot := g.log.getSlot(index); slot != nil && index <= min(committed.index, max(g.checkpointIndex, g.hardState.commit)) {
		committed = entryID{slot.term, index}
	}
	var err error
	switch {
	case committed.index == g.checkpointIndex || committed.index == g.log.base.index || g.log.hasEntry(committed):
		err = g.log.attachCheckpoint(committed)
	case committed.index < g.checkpointIndex:
		// The changes of the configuration between the peer's entry and the local log are unknown.
		return
	default:
		err = fmt.Errorf("the term of checkpoint %d is unknown, and the log lacks committed entry %d", g.checkpointIndex, committed.index)
	}
	switch {
	case err == nil && g.hasFailedMachine():
		g.startRaft(committed, members)
	case err == nil:
		g.deferOpen(committed, members)
	case g.hasFailedMachine():
		// A quorum of the other voters has that entry.
		g.abandon(err)
	}
}
