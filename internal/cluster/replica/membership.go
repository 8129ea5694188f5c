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
// Every change of the voters goes through a joint configuration, whose quorums are a majority of the old set and a
// majority of the new one. Raft would allow a difference of one voter without that, because the quorums intersect. But
// they may intersect in a single replica, and recovery.go must not depend on the disk of any one replica.
//
// The nodes of a placement are in distinct racks, but a new voter may share a rack with the one that it replaces.
// The two are therefore exchanged in one change, and never in one voter set. The loss of a rack costs each set one voter.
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
	// silentVoterTimeout is how long a voter outside the placement must be silent before an incomplete voter set gives it up.
	silentVoterTimeout = 30 * time.Second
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
	g.configuration, g.witnesses.verifiedPeers = next, nil
	if topology := g.host.options.Topology; topology != nil {
		topology.RecordBranches(g.id, next.branches)
	}
	for _, m := range previous {
		if !next.hasMember(m.id) && g.isLeader() {
			g.cancelUpload(m)
		}
	}
	g.deleteReplacedDirectories()
	g.host.isStatusStale = true
}

func (g *group) decodeChange(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	var change interface {
		proto.Message
		raftpb.ConfChangeI
	} = &raftpb.ConfChange{}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		panic(fmt.Sprintf("group %d: entry %d is not a configuration change: %v", g.id, entry.GetIndex(), err))
	}
	return change.AsV2()
}

func (g *group) applyConfigurationChange(entry *raftpb.Entry) {
	if entry.GetIndex() <= g.configuration.index {
		// The configuration came from a peer: see peer_checkpoint.go.
		return
	}
	if entry.GetType() == entryBranch {
		g.applyBranch(entry)
		return
	}
	next := newConfiguration(entry.GetIndex(), g.raft.ApplyConfChange(g.decodeChange(entry)))
	next.branches = g.configuration.branches
	g.setConfiguration(next)
	g.broadcastLogReaders()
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

// hasPendingChange reports whether a leader's last configuration change is not yet committed and settled.
func (g *group) hasPendingChange() bool {
	return !g.isConfigurationSettled() || g.lastChangeIndex > g.dispatched.index
}

func (g *group) canProposeChange() bool {
	return !g.hasPendingChange() && !g.leading.isTransferring && !g.mayBeObsolete()
}

func (g *group) canChangeMembers() bool { return g.canProposeChange() && !g.configuration.isJoint() }

// proposeChange adds or removes the learner id.
func (g *group) proposeChange(changeType raftpb.ConfChangeType, id ID) {
	g.logger.Info("changing members", "change", changeType.String(), "member", id.String())
	g.submitChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id))})
}

// proposeVoters proposes the joint configuration of the present voters and of voters, which are members.
func (g *group) proposeVoters(voters []ID) {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	addChanges := func(changeType raftpb.ConfChangeType, ids []ID) {
		for _, id := range ids {
			g.logger.Info("changing members", "change", changeType.String(), "member", id.String())
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(uint64(id))})
		}
	}
	addChanges(raftpb.ConfChangeAddNode, subtractIDs(voters, g.configuration.voters))
	addChanges(raftpb.ConfChangeRemoveNode, subtractIDs(g.configuration.voters, voters))
	g.submitChange(change)
}

// listDirectPromotions returns the learners that an entry after the configuration makes voters without a joint
// configuration. Only the logs of earlier releases have such entries.
func (g *group) listDirectPromotions() (promoted []ID) {
	for index, entry := range g.log.configurationChanges {
		if index <= g.configuration.index || entry.GetType() == entryBranch {
			continue
		}
		change := g.decodeChange(entry)
		if _, isJoint := change.EnterJoint(); !isJoint && len(change.Changes) == 1 && change.Changes[0].GetType() == raftpb.ConfChangeAddNode {
			promoted = append(promoted, ID(change.Changes[0].GetNodeId()))
		}
	}
	return promoted
}

// leaveJointConfiguration removes the leaving voters. A leader that is one of them first transfers the leadership.
func (g *group) leaveJointConfiguration() {
	if leaving := g.configuration.leaving; slices.Contains(leaving, g.replica) {
		g.transferToCaughtUpVoter(func(m *member) bool { return !slices.Contains(leaving, m.id) })
	} else {
		g.logger.Info("leaving the joint configuration", "removed_voters", leaving)
		g.submitChange(&raftpb.ConfChangeV2{})
	}
}

func (g *group) submitChange(change raftpb.ConfChangeI) {
	_ = g.raft.ProposeConfChange(change)
	g.markChanged()
	g.processReady()
}

// placement is the argument of Host.SetPlacement.
type placement struct {
	// nodes is sorted.
	nodes           []platform.NodeID
	preferredLeader platform.NodeID
}

// getPlacement returns the nodes that should hold voters: by default, those that do. A learner's node is added
// only to an even number of voters, which lacks the lost one that the learner replaces.
func (g *group) getPlacement() []platform.NodeID {
	nodes := g.host.placements[g.id].nodes
	if len(nodes) > 0 {
		return nodes
	}
	for _, m := range g.members {
		if g.configuration.hasVoter(m.id) || len(g.configuration.voters)%2 == 0 {
			nodes = append(nodes, m.id.Node())
		}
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
	if !g.canProposeChange() {
		return
	}
	if g.configuration.isJoint() {
		g.leaveJointConfiguration()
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
	if voters := g.chooseVoters(nodes); !slices.Equal(voters, g.configuration.voters) && g.canSwitchVoters(voters, len(nodes)) {
		g.proposeVoters(voters)
	}
}

// advanceLearner removes an obsolete learner, or replaces the lost voter on its node. It reports whether it proposed a change.
//
// The lost voter is removed at once if that leaves the quorum size as it is, because a suspect replica cannot recover
// while a lost voter is a member. That is not done during a move: the learner could then be promoted only together with the
// move's target, since this layer does not know which nodes of two placements share a rack.
func (g *group) advanceLearner(learner *member, nodes []platform.NodeID) bool {
	node, voters := learner.id.Node(), g.configuration.voters
	replacedIndex := slices.IndexFunc(voters, func(id ID) bool { return id.Node() == node })
	isMoving := slices.ContainsFunc(voters, func(id ID) bool { return !slices.Contains(nodes, id.Node()) })
	switch {
	case !slices.Contains(nodes, node) || g.isLost(learner) && !g.needsReplicaOn(node):
		g.proposeChange(raftpb.ConfChangeRemoveNode, learner.id)
	case replacedIndex < 0 || !g.isLost(g.getMember(voters[replacedIndex])):
		return false
	case !isMoving && (len(voters)-1)/2 >= len(nodes)/2:
		g.proposeVoters(slices.Delete(slices.Clone(voters), replacedIndex, replacedIndex+1))
	case g.isReadyToVote(learner.id):
		g.proposeVoters(slices.Replace(slices.Clone(voters), replacedIndex, replacedIndex+1, learner.id))
	default:
		return false
	}
	return true
}

func (g *group) isReadyToVote(id ID) bool {
	m := g.getMember(id)
	return m.isCaughtUp() && !m.isMissing
}

// chooseVoters returns, in ascending order, one member for each of nodes that has a voter or a learner that is ready to vote.
func (g *group) chooseVoters(nodes []platform.NodeID) (voters []ID) {
	for _, node := range nodes {
		var chosen ID
		for _, m := range g.members {
			if m.id.Node() == node && (g.isReadyToVote(m.id) || chosen == 0 && g.configuration.hasVoter(m.id)) {
				chosen = m.id
			}
		}
		if chosen != 0 {
			voters = append(voters, chosen)
		}
	}
	return voters
}

// canSwitchVoters reports whether next tolerates as many failures as the present voters do, or as a placement of nodeCount nodes can.
func (g *group) canSwitchVoters(next []ID, nodeCount int) bool {
	present, readyCount := g.configuration.voters, countIDs(next, g.isReadyToVote)
	// A set that lacks a voter takes the ready learners all at once, and so keeps each voter that may still be of use until then.
	if len(next) < nodeCount && slices.ContainsFunc(subtractIDs(present, next), func(id ID) bool {
		m := g.getMember(id)
		return !g.isLost(m) && m.silence < silentVoterTimeout
	}) {
		return false
	}
	// An even number of voters tolerates no more failures than one fewer, and half of them may be in one site. So a new voter
	// waits until there can be an odd number.
	isEvenGrowth := len(next)%2 == 0 && len(next) > len(present)
	return (len(next) != 2 && !isEvenGrowth || len(next) == nodeCount) && len(next) >= min(len(present), nodeCount) &&
		2*readyCount > len(next) && readyCount >= min(countIDs(present, g.isReadyToVote), len(next))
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
	case g == nil || !g.phase.knowsConfiguration():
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
				g.sendMessage(message{
					kind: messageMembershipQuery, to: id, number: uint64(g.replica),
					term: g.hardState.term, entry: g.dispatched, isTrusted: !g.lastEntry.isBefore(g.floor),
				})
			}
		}
	}
}

// handleMembershipQuery forwards a query once, because the replica that asks may not know the leader.
func (g *group) handleMembershipQuery(m *message) {
	g.adoptCommit(m.term, m.entry)
	switch subject := ID(m.number); {
	case g.configuration.hasMember(subject):
		if m.from == subject && !m.isTrusted && g.leader == 0 {
			g.election.hasPeerBelowFloor = true
		}
	case g.isConfigurationSettled():
		g.sendMessage(message{kind: messageRemoval, to: subject, configuration: g.configuration})
	case m.from == subject && g.leader != 0 && !g.isLeader():
		g.sendMessage(message{kind: messageMembershipQuery, to: g.leader, number: m.number})
	}
}

// adoptCommit lets a replica without a leader commit its log up to entry, which a peer in term knows to be committed.
//
// A change takes effect on a replica when that learns of its commit. If the leader fails before all have, the replica with
// the longest log may not know that it can campaign, or with which quorum, and it votes for none of those that do.
func (g *group) adoptCommit(term uint64, entry entryID) {
	g.processReady()
	commitsChange := false
	for index := range g.log.configurationChanges {
		commitsChange = commitsChange || g.hardState.commit < index && index <= entry.index
	}
	if !commitsChange || g.leader != 0 || g.isSuspect || term > g.hardState.term || !g.writer.isIdle() || !g.log.hasEntry(entry) {
		return
	}
	g.advanceCommit(entry.index)
}

// advanceCommit commits the log up to index. The library takes a commit index only from a heartbeat. One without a sender leaves
// the replica without a leader.
func (g *group) advanceCommit(index uint64) {
	g.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(g.hardState.term), Commit: new(index)})
}

// handleRemoval deletes the replica if it was a member before a settled configuration that lacks it. A voter that still has a leader
// and knows of no removal may have an obsolete history, whose files must stay. If it only lags, it loses that leader and asks again.
func (g *group) handleRemoval(settled configuration) {
	known := g.getKnownConfiguration()
	isNewer := settled.index > known.index || settled.index == known.index && !known.hasMember(g.replica)
	switch {
	case !g.phase.knowsConfiguration() || known.index == 0 || !g.admitConfiguration(settled) || !isNewer || settled.hasMember(g.replica):
	case g.phase.runsRaft() && g.leader != 0 && known.hasVoter(g.replica) && !slices.Contains(known.leaving, g.replica):
		g.challengeConfiguration(settled)
	case g.mayBeRemovedByAnotherHistory(settled):
		g.logIgnoredRemoval(settled)
	default:
		g.remove()
	}
}
