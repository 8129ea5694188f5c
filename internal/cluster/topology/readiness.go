package topology

import (
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// VerifyReplicas calls done, on the Agent's queue, with nil if another node may stop without taking a majority from a group that
// needs this one: each replica that the node should have votes and has caught up. Otherwise the error says what is missing.
//
// It asks the leaders, because a follower does not know how far behind it is.
func (a *Agent) VerifyReplicas(done func(error)) {
	a.queue.Post(func() {
		leaders, err := a.findOwnLeaders()
		if err != nil {
			done(err)
			return
		}
		var nodes []uint32
		for _, leader := range leaders {
			nodes = append(nodes, leader.node)
		}
		a.pollNodes(nodes, func(reports map[uint32]*meridianv1.NodeReport) {
			for _, leader := range leaders {
				if report := findReplicaReport(reports[leader.node], leader.group); !report.GetLeader() || !hasVoter(report, uint32(a.options.NodeID)) {
					done(fmt.Errorf("the replica of %s is not yet a voter that has caught up", describeGroup(leader.group)))
					return
				}
			}
			done(nil)
		})
	})
}

type groupLeader struct{ group, node uint32 }

// findOwnLeaders returns the leader of each group that is placed on this node, or else what the node itself knows to be missing.
func (a *Agent) findOwnLeaders() (leaders []groupLeader, _ error) {
	state, self := a.State(), uint32(a.options.NodeID)
	if a.host == nil || a.GetFreshness() != FreshnessCurrent {
		return nil, errors.New("the node has not caught up with the topology")
	}
	if predecessor := state.findPredecessor(self); predecessor != 0 {
		return nil, fmt.Errorf("the replicas of node %d, which this node replaces, have not been rebuilt", predecessor)
	}
	groups := a.host.Status().Groups
	for _, record := range state.Groups {
		if len(record.Placement) == 0 {
			return nil, fmt.Errorf("%s has not been placed", describeGroup(record.Id))
		}
		if !slices.Contains(record.Placement, self) {
			continue
		}
		index := slices.IndexFunc(groups, func(group replica.GroupStatus) bool { return uint32(group.Group) == record.Id })
		if index < 0 {
			return nil, fmt.Errorf("the replica of %s has not been created", describeGroup(record.Id))
		}
		local := groups[index]
		if local.State != replica.StateFollower && local.State != replica.StateLeader || local.IsBelowFloor || local.IsDamaged || !a.reconciler.isCurrent(local.Group) {
			return nil, fmt.Errorf("the replica of %s, whose state is %s, has not caught up with a leader", describeGroup(record.Id), local.State)
		}
		leaders = append(leaders, groupLeader{record.Id, uint32(local.Leader.Node())})
	}
	return leaders, nil
}

// findPredecessor returns a node whose replicas are missing until they are rebuilt, and whose place the node id has taken with
// an empty disk, or 0. That is one at the same address, or, while id has no replica, one in its rack that is down.
func (s State) findPredecessor(id uint32) uint32 {
	isAnyHost := func(node uint32) bool {
		return slices.ContainsFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return isHost(group, node) })
	}
	location, isEmpty := s.FindNode(id).GetLocation(), !isAnyHost(id)
	for _, node := range s.Nodes {
		hasSameAddress := node.Location.GetPeerAddress() == location.GetPeerAddress() && node.State == meridianv1.NodeState_NODE_STATE_REMOVING
		isDownInRack := isEmpty && node.SilenceMs > 0 && node.Location.GetRack() == location.GetRack()
		if node.Id < id && (hasSameAddress || isDownInRack) && isAnyHost(node.Id) {
			return node.Id
		}
	}
	return 0
}

func describeGroup(id uint32) string {
	if id == topologyGroupID {
		return "the topology group"
	}
	return fmt.Sprint("shard ", id)
}
