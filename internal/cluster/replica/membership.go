package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Membership.
//
// The leader compares its configuration with the placement, and makes one change at a time. It never names
// a new replica: it invites a node, which creates an empty replica with a random ID and answers with that.
// A node that has lost a replica says so in answer to a heartbeat, and is invited like any other.
//
// A removed replica deletes itself only on the leader's word, given once the configuration is settled: an
// entry appended after the change has committed, so a quorum has stored a commit index that covers the change.
// Before that, a power loss could return all members to the old configuration, and they would wait for the
// deleted replica.

const (
	// missingTimeout is how long a node must deny having a member before the member is replaced.
	missingTimeout = 500 * time.Millisecond
	// bootstrapTimeout is how long the other initial voters have to create their replicas.
	bootstrapTimeout = 2 * time.Second
	// membershipQueryInterval is how often a replica without a leader asks whether it has been removed.
	membershipQueryInterval = time.Second
	// emptyReplicaTimeout is how long an invited replica waits for a leader before it deletes itself.
	emptyReplicaTimeout = 30 * time.Second
)

func (g *group) setConfiguration(next configuration) {
	previous := g.members
	g.members = nil
	for _, id := range slices.Sorted(slices.Values(slices.Concat(next.voters, next.learners))) {
		if index := slices.IndexFunc(previous, func(m *member) bool { return m.id == id }); index >= 0 {
			g.members = append(g.members, previous[index])
		} else {
			g.members = append(g.members, &member{id: id, memberProgress: g.newMemberProgress()})
		}
	}
	g.configuration = next
	for _, m := range previous {
		if !next.hasMember(m.id) && g.isLeader() {
			g.cancelUpload(m)
		}
	}
	g.deleteReplacedDirectories()
	g.host.isStatusStale = true
}

func (g *group) applyConfigurationChange(entry *raftpb.Entry) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
		panic(fmt.Sprintf("group %d: entry %d is not a configuration change: %v", g.id, entry.GetIndex(), err))
	}
	g.setConfiguration(newConfiguration(entry.GetIndex(), g.raft.ApplyConfChange(&change)))
	if g.isLeader() {
		g.leading.settleIndex = g.lastEntry.index + 1
		g.proposeEmptyEntry()
	}
	// The change then survives a power loss even if the member that it removed is dead.
	g.write(func([]wal.Location) {}, g.takeHardStateRecord())
}

func (g *group) isConfigurationSettled() bool {
	return g.isLeader() && g.leading.leadership != 0 && g.dispatched.index >= g.leading.settleIndex
}

func (g *group) canChangeMembers() bool {
	return g.isConfigurationSettled() && !g.leading.isTransferring && g.lastChangeIndex <= g.dispatched.index
}

func (g *group) proposeChange(changeType raftpb.ConfChangeType, id ID) {
	g.logger.Info("changing members", "change", changeType.String(), "member", id.String())
	_ = g.raft.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id))})
	g.markChanged()
	g.processReady()
}

// placement is the argument of Host.SetPlacement.
type placement struct {
	// nodes is sorted.
	nodes           []platform.NodeID
	preferredLeader platform.NodeID
}

// getPlacement returns the nodes that should hold voters: by default, those that hold members.
func (g *group) getPlacement() []platform.NodeID {
	nodes := g.host.placements[g.id].nodes
	if len(nodes) > 0 {
		return nodes
	}
	for _, m := range g.members {
		nodes = append(nodes, m.id.Node())
	}
	return slices.Compact(nodes)
}

// isLost reports whether m must be replaced.
func (g *group) isLost(m *member) bool {
	mayBeBootstrapping := !m.hasResponded && g.initial.hasVoter(m.id) && g.host.now-g.creationTime < bootstrapTimeout
	return m.missingAge >= missingTimeout && !mayBeBootstrapping
}

func (g *group) needsReplicaOn(node platform.NodeID) bool {
	return slices.Contains(g.getPlacement(), node) &&
		!slices.ContainsFunc(g.members, func(m *member) bool { return m.id.Node() == node && !g.isLost(m) })
}

// reconcileMembers takes the next step toward the placement.
func (g *group) reconcileMembers() {
	if !g.canChangeMembers() {
		return
	}
	nodes := g.getPlacement()
	for _, node := range nodes {
		if g.needsReplicaOn(node) {
			g.sendMessage(message{kind: messageInvite, to: ID(node) << 32, configuration: g.configuration})
		}
	}
	for _, id := range g.configuration.learners {
		if g.advanceLearner(g.getMember(id), nodes) {
			return
		}
	}
	if len(g.configuration.voters) > len(nodes) {
		g.removeSurplusVoter(nodes)
	}
}

// advanceLearner proposes the change that learner needs, and reports whether there is one.
//
// A lost voter on the learner's node is removed before the learner is promoted. Otherwise that node would
// hold two of four voters, and its next failure would stop the group. The removal comes early if it leaves the
// quorum size as it is, because a suspect replica cannot recover while a lost voter is a member.
func (g *group) advanceLearner(learner *member, nodes []platform.NodeID) bool {
	node, voters := learner.id.Node(), g.configuration.voters
	replacedIndex := slices.IndexFunc(voters, func(id ID) bool { return id.Node() == node })
	switch {
	case !slices.Contains(nodes, node) || g.isLost(learner) && !g.needsReplicaOn(node):
		g.proposeChange(raftpb.ConfChangeRemoveNode, learner.id)
	case replacedIndex < 0 && learner.isCaughtUp() && !learner.isMissing:
		g.proposeChange(raftpb.ConfChangeAddNode, learner.id)
	case replacedIndex >= 0 && g.isLost(g.getMember(voters[replacedIndex])) && (learner.isCaughtUp() || (len(voters)-1)/2 >= len(nodes)/2):
		g.proposeChange(raftpb.ConfChangeRemoveNode, voters[replacedIndex])
	default:
		return false
	}
	return true
}

// removeSurplusVoter removes a voter that is lost or outside the placement. One that is active goes only
// when every node of the placement has a voter that is caught up, so no change lowers the fault tolerance
// below the placement's.
func (g *group) removeSurplusVoter(nodes []platform.NodeID) {
	var surplus *member
	caughtUpCount := 0
	for _, id := range g.configuration.voters {
		switch m := g.getMember(id); {
		case slices.Contains(nodes, id.Node()) && !g.isLost(m):
			if m.isCaughtUp() {
				caughtUpCount++
			}
		case m.silence >= activeTimeout || g.isLost(m):
			g.proposeChange(raftpb.ConfChangeRemoveNode, id)
			return
		case surplus == nil || surplus.id == g.replica:
			surplus = m
		}
	}
	switch {
	case surplus == nil || caughtUpCount < len(nodes):
	case surplus.id == g.replica:
		g.transferToCaughtUpVoter(func(*member) bool { return true })
	default:
		g.proposeChange(raftpb.ConfChangeRemoveNode, surplus.id)
	}
}

func (g *group) handleMissing(id ID) {
	if m := g.getMember(id); m != nil && g.isLeader() {
		m.isMissing = true
	}
}

func (h *Host) handleInvite(m *message) {
	reply := func(g *group) { g.sendMessage(message{kind: messageInviteReply, to: m.from}) }
	g := h.groupsByID[m.group]
	switch {
	case g == nil && !h.changingGroups[m.group] && !h.disk.isFull:
		// The bit keeps the ID apart from InitialID.
		id := ID(h.options.NodeID)<<32 | ID(uint32(h.runtime.Random())|1<<31)
		h.createReplica(m.group, descriptor{replica: id}, reply)
	case g == nil || g.raft == nil:
	case g.origin == originNone && g.initial.index == 0:
		g.election.silence = 0
		reply(g)
	default:
		g.handleRemoval(m.configuration)
	}
}

func (g *group) handleInviteReply(id ID) {
	if g.processReady(); g.canChangeMembers() && !g.configuration.hasMember(id) && g.needsReplicaOn(id.Node()) {
		g.proposeChange(raftpb.ConfChangeAddLearnerNode, id)
	}
}

// getKnownConfiguration returns the configuration, or the initial one on a voter that has no state yet.
func (g *group) getKnownConfiguration() configuration {
	if g.configuration.index == 0 {
		return g.initial
	}
	return g.configuration
}

// queryMembership lets a replica without a leader find out that it has been removed.
func (g *group) queryMembership() {
	known := g.getKnownConfiguration()
	if known.index == 0 && g.election.silence > emptyReplicaTimeout {
		g.endReplica(g.host.setAsideGroups[g.id])
	} else if g.host.hasElapsed(&g.election.lastQueryTime, membershipQueryInterval) {
		for _, id := range slices.Concat(known.voters, known.learners) {
			if id != g.replica {
				g.sendMessage(message{kind: messageMembershipQuery, to: id, number: uint64(g.replica)})
			}
		}
	}
}

// handleMembershipQuery forwards a query once, because the replica that asks may not know the leader.
func (g *group) handleMembershipQuery(m *message) {
	switch subject := ID(m.number); {
	case g.configuration.hasMember(subject):
	case g.isConfigurationSettled():
		g.sendMessage(message{kind: messageRemoval, to: subject, configuration: g.configuration})
	case m.from == subject && g.leader != 0 && !g.isLeader():
		g.sendMessage(message{kind: messageMembershipQuery, to: g.leader, number: m.number})
	}
}

// handleRemoval deletes the replica if it was a member before a settled configuration that lacks it.
func (g *group) handleRemoval(settled configuration) {
	known := g.getKnownConfiguration()
	isNewer := settled.index > known.index || settled.index == known.index && !known.hasMember(g.replica)
	if g.raft != nil && known.index > 0 && isNewer && !settled.hasMember(g.replica) {
		g.remove()
	}
}
