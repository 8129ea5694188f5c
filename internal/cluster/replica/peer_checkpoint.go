package replica

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// A descriptor of an earlier version lacks the term and the configuration of its checkpoint, until the machine has opened
// once. If that open fails or waits for space, Raft cannot start from the descriptor, so the replica asks its peers.
//
// A peer answers with a committed entry and its own configuration, which has every change up to that entry and may have later ones.
// The replica skips those in its log. A configuration that is ahead of the log cannot elect it: each quorum of that configuration
// includes a voter that holds the change's entry. The answer is not stored, because the descriptor also says which entries the
// machine's files need. The exception is skipToCommittedEntry.

func (g *group) lacksCheckpointMetadata() bool {
	return g.checkpointIndex > g.initial.index && g.checkpointMetadata == nil
}

func (g *group) needsPeerCheckpoint() bool {
	return g.lacksCheckpointMetadata() && (g.phase == phaseAwaitingCheckpoint || g.isOpenBlocked())
}

// queryCheckpoint asks the replica on node, whatever its ID is.
func (g *group) queryCheckpoint(node platform.NodeID) {
	if g.needsPeerCheckpoint() && node != g.host.options.NodeID {
		g.sendMessage(message{kind: messageCheckpointQuery, to: ID(node) << 32, number: g.checkpointIndex, entry: g.getCommitEvidence()})
	}
}

// getCommitEvidence returns the lowest index from which Raft could start, and a term whose leader had the committed entry at that
// index. A peer that has stored that entry may not know that it is committed, and cannot learn it without a leader.
func (g *group) getCommitEvidence() entryID {
	switch {
	case g.log.base.index <= g.checkpointIndex && g.checkpointIndex <= g.log.getLastIndex() && len(g.log.slots) > 0:
		return entryID{g.log.slots[0].term, g.log.base.index}
	case g.checkpointIndex <= g.hardState.commit:
		// A leader has every entry that was committed up to its term.
		return entryID{g.hardState.term, g.checkpointIndex}
	default:
		return entryID{}
	}
}

// getLastProvenIndex returns the last index that is known to be committed, and whose configuration is g.configuration. A local
// entry of the evidence's term shows that the log equals that leader's up to the entry.
func (g *group) getLastProvenIndex(evidence entryID) uint64 {
	if evidence.index <= g.dispatched.index || g.log.getSlot(evidence.index) == nil {
		return g.dispatched.index
	}
	for index := range g.log.configurationChanges {
		if index > g.dispatched.index && index <= evidence.index {
			return g.dispatched.index
		}
	}
	if !slices.ContainsFunc(g.log.slots[evidence.index-g.log.base.index-1:], func(slot entrySlot) bool { return slot.term == evidence.term }) {
		return g.dispatched.index
	}
	return evidence.index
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
	if g.processReady(); !g.phase.runsRaft() || g.configuration.index == 0 {
		return
	}
	index := min(max(m.number, g.log.base.index), g.getLastProvenIndex(m.entry))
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
	case g.phase.hasLostMachine():
		g.skipToCommittedEntry(committed, members)
	default:
		return
	}
	switch {
	case err == nil && g.phase.hasLostMachine():
		g.startRaft(committed, members)
	case err == nil:
		g.deferOpen(committed, members)
	case g.phase.hasLostMachine():
		// The log contradicts the checkpoint.
		g.abandon(err)
	}
}

// skipToCommittedEntry replaces the checkpoint of a failed machine with a later entry that the log lacks. The replica is then like one
// whose machine failed after it installed a snapshot of that entry. No entry that it discards is committed after that one, so it
// votes for no log that it had to refuse before.
func (g *group) skipToCommittedEntry(committed entryID, members configuration) {
	g.logger.Warn("the log does not reach a peer's; the replica waits for a snapshot", "checkpoint_index", g.checkpointIndex, "committed_index", committed.index)
	g.log = entryLog{base: committed}
	g.noteCheckpoint(newCheckpoint(committed, members))
	g.write(func([]wal.Location) {}, encodeDescriptor(g.id, g.descriptor), wal.Record{Header: beginRecord(recordClearLog, g.id)})
}
