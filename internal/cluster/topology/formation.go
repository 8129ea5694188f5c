package topology

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// The first node is the topology group's only voter until enough others have joined. Its files from that time would
// let it lead the group alone at any later time, give out node IDs again and create empty shards. So it does not create its
// replica if it has had one, and a replica whose disk may be old stays suspect until the node has searched for the cluster.

// firstReplicatedVersion is the version of the first change after the topology group has gained a second voter. A sole voter
// counts from 1 and does not reach it.
const firstReplicatedVersion = 1_000_000_000

// maxRepeatedStateBytes bounds the records that the entry with firstReplicatedVersion repeats, since it must fit in a frame.
const maxRepeatedStateBytes = 16 << 20

// IsForming reports whether the topology group is not yet known to have more than one member.
func (s State) IsForming() bool {
	group := s.FindGroup(topologyGroupID)
	return len(group.Members) == 1 || len(group.Members) == 0 && len(group.InitialVoters) == 1
}

// isNewerThan compares versions, unless both are below firstReplicatedVersion. The join tokens of an early image can exceed the
// version of a cluster of an earlier release, but not the index of its topology group's configuration, which never decreases.
func (s State) isNewerThan(other State) bool {
	index, otherIndex := s.FindGroup(topologyGroupID).GetConfigurationIndex(), other.FindGroup(topologyGroupID).GetConfigurationIndex()
	if index != otherIndex && max(s.Version, other.Version) < firstReplicatedVersion {
		return index > otherIndex
	}
	return s.Version > other.Version
}

// mayHaveDiverged reports whether the State may contain changes of an early image. Another node's State then replaces it whole.
// A sole voter places no shard.
func (a *Agent) mayHaveDiverged() bool {
	state := a.State()
	return a.options.AwaitsFormation && state.Version < firstReplicatedVersion && len(state.Groups[0].Placement) == 0 &&
		slices.Index(state.FindGroup(topologyGroupID).Placement, uint32(a.options.NodeID)) == 0
}

// showsFormedCluster reports whether the sender of message knows a cluster that has formed since this node's State, whatever their versions.
func (a *Agent) showsFormedCluster(message *meridianv1.TopologyMessage) bool {
	hasOtherLeader := message.Leader != 0 && message.Leader != uint32(a.options.NodeID)
	return a.mayHaveDiverged() && (hasOtherLeader && a.State().IsForming() || message.Report != nil && hasShardReplica(message.Report))
}

// GetBaseVersion returns the version after which this node needs another node's changes.
func (a *Agent) GetBaseVersion() uint64 {
	if a.mayHaveDiverged() {
		return 0
	}
	return a.State().Version
}

// lacksOnlyImageTokens reports whether the Agent's State is ahead of the committed one by nothing but new join tokens, before
// firstReplicatedVersion. They may come from an early image, and the step to that version overtakes them.
func (c *controller) lacksOnlyImageTokens() bool {
	changes := c.agent.State().GetChanges(c.state.Version)
	return c.agent.hasOtherVoter() && changes.Version < firstReplicatedVersion && changes.Version > c.state.Version && len(changes.Nodes)+len(changes.Groups) == 0 &&
		!slices.ContainsFunc(changes.Credentials, func(record *meridianv1.CredentialRecord) bool { return !isNewJoinToken(record.Credential) })
}

func isNewJoinToken(credential *meridianv1.Credential) bool {
	return credential.GetRole() == meridianv1.Role_ROLE_JOIN && !credential.GetRevoked()
}

// AllowFormation declares that no other node is known to have continued the cluster that this node's files describe.
func (a *Agent) AllowFormation() { a.isFormationAllowed.Store(true) }

// HasAdmittedNode reports whether this process, as the topology group's leader, has added a node.
func (a *Agent) HasAdmittedNode() bool { return a.hasAdmittedNode.Load() }

// DescribeAwaitedJoin returns the refusal of a node whose files may be an early image.
func (a *Agent) DescribeAwaitedJoin() error {
	return fmt.Errorf("node %d has only files from before the cluster was complete: it changes nothing until another node starts or joins", a.options.NodeID)
}

// awaitsJoin reports whether this leader may be an early image: it needs no other voter to commit, and has admitted no node.
// The State cannot tell, because it lags behind the log, lists learners as members, and has the joins from before the image.
func (a *Agent) awaitsJoin() bool {
	return a.options.AwaitsFormation && !a.HasAdmittedNode() && !a.hasOtherVoter()
}

// hasOtherVoter reports whether this node's replica of the topology group knows a voter on another node.
func (a *Agent) hasOtherVoter() bool {
	return slices.ContainsFunc(a.host.Status().Groups, func(group replica.GroupStatus) bool {
		return group.Group == replica.TopologyGroupID && slices.ContainsFunc(group.Members, func(member replica.MemberStatus) bool {
			return !member.IsLearner && member.Replica.Node() != a.options.NodeID
		})
	})
}

// createDraft returns the draft of the next version. The one with firstReplicatedVersion contains every record, because an early
// image may have used any lower version for a change of its own, and asks only for the records after its version.
func (c *controller) createDraft() *draft {
	next := newDraft(c.state)
	if c.state.Version >= firstReplicatedVersion || !c.agent.hasOtherVoter() {
		return next
	}
	next.Version = firstReplicatedVersion
	if c.state.SizeVT() > maxRepeatedStateBytes {
		return next
	}
	for _, node := range c.state.Nodes {
		next.editNode(node.Id)
	}
	for _, group := range c.state.Groups {
		next.editGroup(group.Id)
	}
	for _, record := range c.state.Credentials {
		next.putCredential(record.Credential)
	}
	return next
}

// applyRequest passes request to planner, unless a second history could acknowledge it. A new join token is exempt, because
// the first one may have expired.
func (c *controller) applyRequest(planner *planner, request *meridianv1.TopologyRequest) (createdID uint32, err error) {
	if request.GetJoin() == nil && !isNewJoinToken(request.GetPutCredential()) && c.agent.awaitsJoin() {
		return 0, retryableError{c.agent.DescribeAwaitedJoin()}
	}
	nodeCount := len(planner.Nodes)
	if createdID, err = planner.applyRequest(request); len(planner.Nodes) > nodeCount {
		c.agent.hasAdmittedNode.Store(true)
	}
	return createdID, err
}

// isRemovedByRackCorrection reports whether a join at location, which replaces a node of the same machine and names another rack,
// removes node too. A leader that awaits a join refuses a request to remove node, whose rack would in turn block that join.
func (p *planner) isRemovedByRackCorrection(node *meridianv1.NodeRecord, location *meridianv1.NodeLocation) bool {
	hasRackConflict := func(other *meridianv1.NodeRecord) bool {
		return other.State != meridianv1.NodeState_NODE_STATE_REMOVED && other.Location.GetMachine() == location.Machine && other.Location.GetRack() != location.Rack
	}
	isPredecessor := func(other *meridianv1.NodeRecord) bool {
		return hasRackConflict(other) && other.Location.GetPeerAddress() == location.PeerAddress
	}
	return p.awaitsJoin && hasRackConflict(node) && !p.observer.isLive(node.Id) && slices.ContainsFunc(p.Nodes, isPredecessor) &&
		!slices.ContainsFunc(p.Groups, func(group *meridianv1.GroupRecord) bool { return isHost(group, node.Id) })
}

// MayRecoverAlone is that of replica.HostOptions. A log that ends before the State's configuration is certainly old.
func (a *Agent) MayRecoverAlone(group replica.GroupID, lastIndex uint64) bool {
	hasSearched := a.isFormationAllowed.Load() || a.isLeaderNeeded.Load() && a.GetFreshness() == FreshnessCurrent
	return group != replica.TopologyGroupID || hasSearched && lastIndex >= a.State().FindGroup(topologyGroupID).ConfigurationIndex
}

// recordAnsweringRack takes each node that has supplied its State. Its disk may be an early image too, so it replaces the search
// only once such nodes are in enough racks to complete the topology group, in which case no further join need come.
func (a *Agent) recordAnsweringRack(source platform.NodeID) {
	if a.isLeaderNeeded.Load() {
		return
	}
	state := a.State()
	for _, node := range []platform.NodeID{a.options.NodeID, source} {
		if location := state.FindNode(uint32(node)).GetLocation(); location != nil && !slices.Contains(a.answeringRacks, location.Rack) {
			a.answeringRacks = append(a.answeringRacks, location.Rack)
		}
	}
	a.isLeaderNeeded.Store(len(a.answeringRacks) >= int(state.Settings.ReplicaCount))
}

// hasCreatedAlone reports whether this node is the only initial voter of group, and an earlier process has created it. A
// cache file is written, and another node is met, only after the group has committed a change.
func (a *Agent) hasCreatedAlone(group *meridianv1.GroupRecord) bool {
	return group.Id == topologyGroupID && len(group.InitialVoters) == 1 && (a.options.HasMetPeers || a.GetFreshness() == FreshnessLost)
}
