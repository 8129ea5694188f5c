package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// preparationTime is how long before a node fault its victims are chosen.
const preparationTime = 300 * time.Millisecond

// injectedFault is a fault that has happened.
type injectedFault struct {
	workload.Fault
	// The fault took effect between beginTime and injectedTime. Its nodes were told to return at returnTime.
	beginTime, injectedTime, returnTime time.Time

	nodeNames []string
	// leaderlessShards lost their leader. Those in minorityShards also lost their majority.
	leaderlessShards, minorityShards []*pb.GroupStatus

	victim, replacement *botProcess
	// players were online on the victim, with heldItemCount items, and reconnected from restartTime on.
	players       []uint64
	heldItemCount int64
	restartTime   time.Time
}

// nodeOperation is how a type of fault begins and ends on one node.
type nodeOperation struct {
	begin, end             func(*localcluster.Node) error
	beginReport, endReport string
}

var nodeOperations = map[string]nodeOperation{
	workload.KillNodes:    {(*localcluster.Node).Kill, (*localcluster.Node).Restart, "Killed (SIGKILL)", "Restarted"},
	workload.PauseNodes:   {(*localcluster.Node).Pause, (*localcluster.Node).Resume, "Paused (SIGSTOP)", "Resumed"},
	workload.IsolateNodes: {(*localcluster.Node).Isolate, (*localcluster.Node).Reconnect, "Cut off", "Reconnected"},
}

func (r *run) sleepUntil(ctx context.Context, elapsed time.Duration) error {
	return sleep(ctx, time.Until(r.startTime.Add(elapsed)))
}

// injectNodeFault runs one node fault from its beginning to its end.
func (r *run) injectNodeFault(ctx context.Context, fault *injectedFault) error {
	if err := r.sleepUntil(ctx, fault.At-preparationTime); err != nil {
		return err
	}
	status, err := r.target.getStatus(ctx)
	if err != nil {
		return err
	}
	nodeIDs, err := chooseNodes(status, fault.Target)
	if err != nil {
		return err
	}
	var nodes []*localcluster.Node
	for _, id := range nodeIDs {
		node := r.target.local.FindNode(status, id)
		nodes, fault.nodeNames = append(nodes, node), append(fault.nodeNames, node.Name)
	}
	for _, shard := range status.Shards {
		if losesMajority(shard, nodeIDs) {
			fault.minorityShards = append(fault.minorityShards, shard)
		}
		if losesMajority(shard, nodeIDs) || slices.Contains(nodeIDs, shard.Leader) {
			fault.leaderlessShards = append(fault.leaderlessShards, shard)
		}
	}
	if err := r.sleepUntil(ctx, fault.At); err != nil {
		return err
	}
	operation, names := nodeOperations[fault.Type], strings.Join(fault.nodeNames, ", ")
	fault.beginTime = time.Now()
	if err := applyToNodes(nodes, operation.begin); err != nil {
		return err
	}
	fault.injectedTime = time.Now()
	r.logf("%s %s: %d of %d shards lost their leader, and %d their majority",
		operation.beginReport, names, len(fault.leaderlessShards), len(status.Shards), len(fault.minorityShards))
	if err := sleep(ctx, fault.Duration); err != nil {
		return err
	}
	r.logf("%s %s", operation.endReport, names)
	fault.returnTime = time.Now()
	return applyToNodes(nodes, operation.end)
}

// applyToNodes runs operation on all nodes at once.
func applyToNodes(nodes []*localcluster.Node, operation func(*localcluster.Node) error) (err error) {
	results := make(chan error)
	for _, node := range nodes {
		go func() { results <- operation(node) }()
	}
	for range nodes {
		err = errors.Join(err, <-results)
	}
	return err
}

func listVoters(shard *pb.GroupStatus) (nodeIDs []uint32) {
	for _, replica := range shard.Replicas {
		if replica.Voter {
			nodeIDs = append(nodeIDs, replica.Node)
		}
	}
	return nodeIDs
}

func losesMajority(shard *pb.GroupStatus, failedNodeIDs []uint32) bool {
	voters := listVoters(shard)
	voterCount := len(voters)
	return len(slices.DeleteFunc(voters, func(id uint32) bool { return slices.Contains(failedNodeIDs, id) })) <= voterCount/2
}

// chooseNodes returns the IDs of the nodes that target selects. A rack is that of the busiest leader.
func chooseNodes(status *pb.ClusterStatus, target string) (nodeIDs []uint32, err error) {
	if target == workload.TargetShardMajority {
		for _, shard := range status.Shards {
			voters := listVoters(shard)
			majority := voters[:len(voters)/2+1]
			if slices.ContainsFunc(status.Shards, func(other *pb.GroupStatus) bool { return !losesMajority(other, majority) }) {
				return majority, nil
			}
		}
		return nil, fmt.Errorf("target %s needs more than %d nodes: every shard would lose its majority", target, len(status.Nodes))
	}
	leaderCounts := map[uint32]int{}
	for _, shard := range status.Shards {
		leaderCounts[shard.Leader]++
	}
	busiest := slices.MaxFunc(status.Nodes, func(a, b *pb.NodeStatus) int { return leaderCounts[a.Id] - leaderCounts[b.Id] })
	for _, node := range status.Nodes {
		isInRack := node.Location.GetRack() == busiest.Location.GetRack()
		if node == busiest || target == workload.TargetAll || (target == workload.TargetRack && isInRack) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs, nil
}
