package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Early images.
//
// The topology group starts with one voter, which commits alone. An image of its disk from that time can do so again, in terms
// that the real group has used for other entries, so Raft cannot compare the two logs. Every other voter results from a change
// that is durable in the first one's log, and the group never returns to one voter. A sole voter whose log has no such change
// is therefore an image if another voter exists, and it takes no part in that voter's group:
//
//   - It grants no vote, and reports no log position to a recovery.
//   - It sends entries only to a member that has confirmed that it is still a learner.
//   - It gives up its ID at the first message of a leader, which rebuilds it. It waits for that, because suspect voters need its
//     answers to their probes.

func (c configuration) hasVoterOtherThan(id ID) bool {
	return slices.ContainsFunc(c.voters, func(voter ID) bool { return voter != id })
}

// isRestartedSoleVoter reports whether an earlier process created the topology group with this replica, and it is still the only voter.
func (g *group) isRestartedSoleVoter() bool {
	return g.id == TopologyGroupID && !g.isNewlyCreated && len(g.initial.voters) == 1 && !g.configuration.hasVoterOtherThan(g.replica)
}

// findNextChangeIndex returns the index of the first durable change that the configuration lacks, or 0.
func (g *group) findNextChangeIndex() (nextIndex uint64) {
	for index := range g.log.configurationChanges {
		if index > g.configuration.index && (nextIndex == 0 || index < nextIndex) {
			nextIndex = index
		}
	}
	return nextIndex
}

// mayBeEarlyImage reports whether the replica's log rules out another voter.
func (g *group) mayBeEarlyImage() bool {
	return g.isRestartedSoleVoter() && g.findNextChangeIndex() == 0
}

// commitChangeOfSoleVoter precedes a recovery. A sole voter's change is committed once it is durable, but the disk may lack that
// commit index. The replica would then recover and lead without the voters that the change has added.
func (g *group) commitChangeOfSoleVoter() {
	if index := g.findNextChangeIndex(); index != 0 && g.isRestartedSoleVoter() {
		g.advanceCommit(index)
		g.processReady()
	}
}

// interceptVoterMessage reports whether m shows that the replica is an early image, and must not be handled.
func (g *group) interceptVoterMessage(m *message) bool {
	if m.kind != messageRaft || !g.mayBeEarlyImage() {
		return false
	}
	switch m.raft.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		g.abandon(fmt.Errorf("replica %s leads the group, but this log has no other voter: the disk is an early image", m.from))
		return true
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return true
	default:
		return false
	}
}

// withholdFromLearner reports whether m must be dropped, because its recipient may have become a voter. It replaces a heartbeat by a probe.
func (g *group) withholdFromLearner(m *raftpb.Message) bool {
	if !g.isRestartedSoleVoter() || m.GetType() != raftpb.MsgApp && m.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	recipient := g.getMember(ID(m.GetTo()))
	if recipient == nil || recipient.isConfirmedLearner {
		return false
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		g.sendMessage(message{kind: messageProbe, to: recipient.id})
		// A node that has lost the replica answers only a heartbeat. One of initialTerm deposes no leader.
		g.sendMessage(message{kind: messageRaft, to: recipient.id, raft: &raftpb.Message{Type: m.Type, Term: new(uint64(initialTerm))}})
	}
	return true
}

// confirmLearner takes each messageProbeReply.
func (g *group) confirmLearner(reply *message) {
	if sender := g.getMember(reply.from); sender != nil {
		sender.isConfirmedLearner = !reply.configuration.hasVoterOtherThan(g.replica)
	}
}
