package replica

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Conflicts.
//
// A replica can have proof that its group has two histories, and none of which is obsolete. Both may have acknowledged actions, so
// neither is discarded, and neither may acknowledge more. The replica stops, and tells the members of both. It keeps its identity, log
// and files, and goes on exchanging configurations, which may still prove it obsolete.
//
// An operator ends the nodes of one history, and calls Host.ConfirmDisk on those of the other. Only a message from the other history
// renews a conflict, so the members can resume one at a time, and stop again if that history still runs. A restart resumes a replica
// in the same way. Neither discards anything, so a conflict is not stored.

type conflict struct {
	// other is a configuration of the other history. It is only an index if a topology has named it, and empty after StopShardsForConflict.
	other configuration
	// isProven is false if the replica has only been told of the conflict.
	isProven      bool
	lastQueryTime time.Duration
}

// isProvenBy reports whether other is the configuration that has proved c, which may be nil. A stopped leader cannot repeat a challenge.
func (c *conflict) isProvenBy(other configuration) bool {
	return c != nil && c.isProven && len(other.voters) > 0 && c.other.isEqual(other)
}

func (c configuration) isEqual(other configuration) bool {
	return c.index == other.index && slices.Equal(c.voters, other.voters) && slices.Equal(c.branches, other.branches)
}

// sendToMembers sends m to the members of c, except the local replica.
func (g *group) sendToMembers(c configuration, m message) {
	for _, id := range slices.Concat(c.voters, c.learners) {
		if m.to = id; id.Node() != g.replica.Node() {
			g.sendMessage(m)
		}
	}
}

// StopShardsForConflict stops the local replicas of all groups but the topology's. The cluster has a second history, in which other groups may
// have their slots. It tells no members: a node of the obsolete side can hold a replica of the present one.
func (h *Host) StopShardsForConflict() {
	h.postRequest(func() {
		for _, g := range h.groups {
			if g.id != TopologyGroupID && g.obsolete == nil {
				g.stopForConflict(configuration{})
			}
		}
	})
}

// reportConflict takes the proof that other is of another history.
func (g *group) reportConflict(other configuration) {
	if g.obsolete != nil {
		return
	}
	g.stopForConflict(other)
	g.conflict.other, g.conflict.isProven = other, true
	g.sendToMembers(g.configuration, message{kind: messageConflict, configuration: other})
	g.sendToMembers(other, message{kind: messageConflict, configuration: g.configuration, isTrusted: true})
}

// handleConflict ignores the replica's own configuration, which it gets if it is a member of both histories.
func (g *group) handleConflict(m *message) {
	switch own, other := g.configuration, m.configuration; {
	case own.index == 0 || own.isEqual(other) || g.host.provesObsolete(own, other):
	case g.host.provesObsolete(other, own):
		g.markObsolete(other)
	default:
		if g.stopForConflict(other); m.isTrusted {
			g.sendToMembers(own, message{kind: messageConflict, configuration: other})
		}
	}
}

func (g *group) stopForConflict(other configuration) {
	if g.conflict != nil {
		return
	}
	g.conflict, g.challenge, g.host.isStatusStale = &conflict{other: other}, challenge{}, true
	g.logger.Error("the group has two histories, and nothing shows which is obsolete; the replica stops, and discards nothing: stop the nodes of the history "+
		"that began on old disks, and run `meridian node confirm-disk` for the others; see \"Two histories\" in docs/operations.md",
		"nodes", g.configuration.listNodes(), "configuration_index", g.configuration.index, "branches", g.configuration.branches, "commit_index", g.dispatched.index,
		"other_nodes", other.listNodes(), "other_configuration_index", other.index, "other_branches", other.branches)
	if g.processReady(); g.phase.runsRaft() {
		g.advanceTerm(g.hardState.term + 1)
		g.processReady()
	}
}

// tickConflict keeps asking the other history. That stops its members which have restarted or were unreachable.
func (g *group) tickConflict() {
	if c := g.conflict; g.phase.runsRaft() && g.host.hasElapsed(&c.lastQueryTime, witnessQueryInterval) {
		g.sendToMembers(c.other, message{kind: messageWitnessQuery, configuration: g.configuration})
	}
}

func (g *group) handleMessageInConflict(m *message) {
	switch {
	case g.replica != m.to:
	case m.kind == messageWitnessReply, m.kind == messageObsolete:
		g.admitConfiguration(m.configuration)
	case m.kind == messageConflict:
		g.handleConflict(m)
	}
}

// endConflict resumes the replica, and has it ask all its witnesses again.
func (g *group) endConflict() {
	if g.conflict == nil {
		return
	}
	g.logger.Warn("an operator resumed the replica, which had stopped for a second history", "other_nodes", g.conflict.other.listNodes())
	g.conflict, g.host.isStatusStale = nil, true
	g.witnesses = witnessState{isUnverified: true, recoveredConfigurationIndex: g.witnesses.recoveredConfigurationIndex}
}

// listNodes returns the nodes of the members, in ascending order.
func (c configuration) listNodes() (nodes []platform.NodeID) {
	for _, id := range slices.Concat(c.voters, c.learners) {
		nodes = append(nodes, id.Node())
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
