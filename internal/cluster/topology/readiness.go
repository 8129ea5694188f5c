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
// It asks the leaders, because a follower does not know how far behind it is. isNew says that this process has joined with an
// empty disk. It may then stand in for a node of its rack that is down, and waits until the replicas of each such node are rebuilt.
func (a *Agent) VerifyReplicas(isNew bool, done func(error)) {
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
		controller := uint32(a.leader)
		if isNew {
			nodes = append(nodes, controller)
		}
		a.pollNodes(nodes, func(reports map[uint32]*meridianv1.NodeReport) {
			err := a.verifyVoters(leaders, reports)
			if err == nil && isNew {
				err = a.verifyRack(reports[controller])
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

// verifyRack takes the report of the topology group's leader, which may be nil.
func (a *Agent) verifyRack(controller *meridianv1.NodeReport) error {
	if !findReplicaReport(controller, topologyGroupID).GetLeader() {
		return errors.New("the topology group's leader does not answer")
	}
	return a.State().verifyRebuilt(func(node *meridianv1.NodeRecord) bool {
		return node.Location.GetRack() == a.options.Location.GetRack() && slices.Contains(controller.SilentNodes, node.Id)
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

// findOwnLeaders returns the leader of each group that is placed on this node, or else what the node itself knows to be missing.
func (a *Agent) findOwnLeaders() (leaders []groupLeader, _ error) {
	state, self := a.State(), uint32(a.options.NodeID)
	if a.host == nil || a.GetFreshness() != FreshnessCurrent {
		return nil, errors.New("the node has not caught up with the topology")
	}
	isPredecessor := func(node *meridianv1.NodeRecord) bool {
		return node.Id < self && node.Location.GetPeerAddress() == a.options.Location.GetPeerAddress() && node.State == meridianv1.NodeState_NODE_STATE_REMOVING
	}
	if err := state.verifyRebuilt(isPredecessor); err != nil {
		return nil, err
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

// verifyRebuilt returns an error if a group still has a replica on a node that isLost accepts.
func (s State) verifyRebuilt(isLost func(*meridianv1.NodeRecord) bool) error {
	for _, node := range s.Nodes {
		if isLost(node) && slices.ContainsFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return isHost(group, node.Id) }) {
			return fmt.Errorf("the replicas of node %d, which is down, have not been rebuilt: wait, start it, or remove it with `meridian node remove %[1]d`", node.Id)
		}
	}
	return nil
}

func describeGroup(id uint32) string {
	if id == topologyGroupID {
		return "the topology group"
	}
	return fmt.Sprint("shard ", id)
}
