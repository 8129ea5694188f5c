package topology

import (
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// VerifyReplicas calls done, on the Agent's queue, with nil if another node may stop without taking a majority from a group that
// needs this one: each replica that the node has or should have votes and has caught up. Otherwise the error says what is missing.
//
// It asks the leaders, because a follower does not know how far behind it is. isNew says that the node joined with an empty
// disk and has never been ready. It may then replace a node of its rack that is down, and waits until the replicas of each such node are rebuilt.
func (a *Agent) VerifyReplicas(isNew bool, done func(error)) {
	a.queue.Post(func() {
		// All checks use one State: a replica that moved here during a poll would otherwise escape both.
		state := a.State()
		leaders, err := a.findOwnLeaders(state)
		if err != nil {
			done(err)
			return
		}
		var nodes []uint32
		for _, leader := range leaders {
			nodes = append(nodes, leader.node)
		}
		controller := uint32(a.leader)
		if isNew {
			nodes = append(nodes, controller)
		}
		a.pollNodes(nodes, func(reports map[uint32]*meridianv1.NodeReport) {
			err := a.verifyVoters(leaders, reports)
			if err == nil && isNew {
				a.verifyRack(state, reports[controller], done)
				return
			}
			done(err)
		})
	})
}

func (a *Agent) verifyVoters(leaders []groupLeader, reports map[uint32]*meridianv1.NodeReport) error {
	for _, leader := range leaders {
		if report := findReplicaReport(reports[leader.node], leader.group); !report.GetLeader() || !hasVoter(report, uint32(a.options.NodeID)) {
			return fmt.Errorf("the replica of %s is not yet a voter that has caught up", describeGroup(leader.group))
		}
	}
	return nil
}

// verifyRack calls done with an error if another node of this node's rack has replicas in state, and is down or stopping.
// controller is the report of the topology group's leader, and may be nil.
//
// That leader counts a node as live for about 2 s after it hangs, so the nodes that it counts as live must also answer a poll.
func (a *Agent) verifyRack(state State, controller *meridianv1.NodeReport, done func(error)) {
	if !findReplicaReport(controller, topologyGroupID).GetLeader() {
		done(errors.New("the topology group's leader does not answer"))
		return
	}
	var rackNodes []uint32
	for _, node := range state.Nodes {
		if node.Id != uint32(a.options.NodeID) && node.Location.GetRack() == a.options.Location.GetRack() && state.hasReplicas(node.Id) {
			rackNodes = append(rackNodes, node.Id)
		}
	}
	if index := slices.IndexFunc(rackNodes, func(node uint32) bool { return slices.Contains(controller.SilentNodes, node) }); index >= 0 {
		done(newNotRebuiltError(rackNodes[index]))
		return
	}
	a.pollNodes(rackNodes, func(reports map[uint32]*meridianv1.NodeReport) {
		for _, node := range rackNodes {
			if reports[node] == nil || reports[node].Stopping {
				done(newNotRebuiltError(node))
				return
			}
		}
		done(nil)
	})
}

// listSilentNodes returns nil unless this node leads the topology group.
func (a *Agent) listSilentNodes() (nodes []uint32) {
	if a.controller == nil {
		return nil
	}
	for _, node := range a.State().Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED && !a.controller.observer.isLive(node.Id) {
			nodes = append(nodes, node.Id)
		}
	}
	return nodes
}

type groupLeader struct{ group, node uint32 }

// findOwnLeaders returns the leader of each group that has or should have a replica on this node, or else what the node itself knows to be missing.
func (a *Agent) findOwnLeaders(state State) (leaders []groupLeader, _ error) {
	self := uint32(a.options.NodeID)
	if a.host == nil || a.GetFreshness() != FreshnessCurrent {
		return nil, errors.New("the node has not caught up with the topology")
	}
	for _, node := range state.Nodes {
		isPredecessor := node.Id < self && node.Location.GetPeerAddress() == a.options.Location.GetPeerAddress() && node.State == meridianv1.NodeState_NODE_STATE_REMOVING
		if isPredecessor && state.hasReplicas(node.Id) {
			return nil, newNotRebuiltError(node.Id)
		}
	}
	groups := a.host.Status().Groups
	for _, record := range state.Groups {
		if len(record.Placement) == 0 {
			return nil, fmt.Errorf("%s has not been placed", describeGroup(record.Id))
		}
		// A replica that is being moved away votes until the move ends.
		if !isHost(record, self) {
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

func (s State) hasReplicas(node uint32) bool {
	return slices.ContainsFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return isHost(group, node) })
}

func newNotRebuiltError(node uint32) error {
	return fmt.Errorf("the replicas of node %d, which is down, have not been rebuilt: wait, start it, or remove it with `meridian node remove %[1]d`", node)
}

func describeGroup(id uint32) string {
	if id == topologyGroupID {
		return "the topology group"
	}
	return fmt.Sprint("shard ", id)
}
