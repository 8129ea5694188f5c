package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// preparationTime is how long before a node fault its victims are chosen.
	preparationTime = 300 * time.Millisecond
	// cpuMeasurementTime replaces it for a CPU quota, which is a fraction of the use in that time.
	cpuMeasurementTime = 2 * time.Second
)

// injectedFault is a fault that has happened.
type injectedFault struct {
	workload.Fault
	// The fault took effect between beginTime and injectedTime. Its nodes were told to return at returnTime.
	beginTime, injectedTime, returnTime time.Time

	nodeNames []string
	// keepsNodes is that of the nodeOperation.
	keepsNodes bool
	// leaderlessShards lost their leader. Those in minorityShards also lost their majority.
	leaderlessShards, minorityShards []*meridianv1.GroupStatus

	// Only workload.KillInstances can have several victims. replacements is parallel to victims.
	victims, replacements []*botProcess
	// players were online on the victims, with heldItemCount items, and reconnected from restartTime on.
	players       []uint64
	heldItemCount int64
	restartTime   time.Time
}

// nodeOperation is how a type of fault begins and ends.
type nodeOperation struct {
	begin, end             func() error
	beginReport, endReport string
	// keepsNodes is set if the nodes can go on leading and voting.
	keepsNodes bool
}

func newNodeOperation(ctx context.Context, cluster *localcluster.Cluster, fault workload.Fault, nodes []*localcluster.Node) (_ nodeOperation, err error) {
	type node = localcluster.Node
	others := slices.DeleteFunc(cluster.Nodes(), func(other *node) bool { return slices.Contains(nodes, other) })
	apply := func(operation func(*node) error) func() error {
		return func() error { return applyToNodes(nodes, operation) }
	}
	setLoss := func(sources, destinations []*node, lossFraction float64) func() error {
		return func() error { return cluster.SetPacketLoss(sources, destinations, lossFraction) }
	}
	setSyncDelay := func(delay time.Duration) func() error {
		return apply(func(n *node) error { return n.SetSyncDelay(delay) })
	}
	throttled := &throttledNodes{fault: fault, nodes: nodes}
	startThrottle := func() error { return throttled.start(ctx) }
	if fault.Type == workload.LimitCPU {
		err = throttled.startMeasuringCPU()
	}
	cutFraction := cmp.Or(fault.LossFraction, 1)
	return map[string]nodeOperation{
		workload.KillNodes:    {apply((*node).Kill), apply((*node).Restart), "Killed (SIGKILL)", "Restarted", false},
		workload.PauseNodes:   {apply((*node).Pause), apply((*node).Resume), "Paused (SIGSTOP)", "Resumed", false},
		workload.IsolateNodes: {apply((*node).Isolate), apply((*node).Reconnect), "Cut off", "Reconnected", false},
		workload.CutOutbound:  {setLoss(nodes, others, cutFraction), setLoss(nodes, others, 0), "Cut the packets from", "Reconnected", false},
		workload.CutInbound:   {setLoss(others, nodes, cutFraction), setLoss(others, nodes, 0), "Cut the packets to", "Reconnected", false},
		workload.LosePackets: {
			setLoss(nodes, nodes, fault.LossFraction), setLoss(nodes, nodes, 0),
			fmt.Sprintf("Losing %g%% of the packets between", 100*fault.LossFraction), "Repaired the links between", true,
		},
		workload.SlowDisk:      {setSyncDelay(fault.SyncDelay), setSyncDelay(0), fmt.Sprintf("Adding %v to each sync of", fault.SyncDelay), "Repaired the disk of", true},
		workload.ThrottleNodes: {startThrottle, throttled.stop, fmt.Sprintf("Stopping for %v of each %v", fault.PauseTime, fault.Period), "Released", true},
		workload.LimitCPU:      {startThrottle, throttled.stop, fmt.Sprintf("Limiting to %g%% of their CPU use", 100*fault.CPUFraction), "Released", true},
	}[fault.Type], err
}

func (r *run) sleepUntil(ctx context.Context, elapsed time.Duration) error {
	return sleep(ctx, time.Until(r.startTime.Add(elapsed)))
}

// injectNodeFault runs one node fault from its beginning to its end.
func (r *run) injectNodeFault(ctx context.Context, fault *injectedFault) error {
	leadTime := preparationTime
	if fault.Type == workload.LimitCPU {
		leadTime = min(cpuMeasurementTime, fault.At)
	}
	if err := r.sleepUntil(ctx, fault.At-leadTime); err != nil {
		return err
	}
	status, err := r.target.getStatus(ctx)
	if err != nil {
		return err
	}
	nodeIDs, err := chooseNodes(status, fault.Target, fault.Site)
	if err != nil {
		return err
	}
	var nodes []*localcluster.Node
	for _, id := range nodeIDs {
		node := r.target.local.FindNode(status, id)
		nodes, fault.nodeNames = append(nodes, node), append(fault.nodeNames, node.Name)
	}
	if fault.Type == workload.RestartNodes {
		return r.restartInTurn(ctx, fault, nodes)
	}
	operation, isChange := newClusterChange(ctx, r.target.local, status, fault.Type, nodeIDs)
	if !isChange {
		if operation, err = newNodeOperation(ctx, r.target.local, fault.Fault, nodes); err != nil {
			return err
		}
	}
	names := strings.Join(fault.nodeNames, ", ")
	if fault.keepsNodes = operation.keepsNodes; fault.keepsNodes {
		nodeIDs = nil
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
	fault.beginTime = time.Now()
	if err := operation.begin(); err != nil {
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
	return operation.end()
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

func listVoters(shard *meridianv1.GroupStatus) (nodeIDs []uint32) {
	for _, replica := range shard.Replicas {
		if replica.Voter {
			nodeIDs = append(nodeIDs, replica.Node)
		}
	}
	return nodeIDs
}

func losesMajority(shard *meridianv1.GroupStatus, failedNodeIDs []uint32) bool {
	voters := listVoters(shard)
	voterCount := len(voters)
	return len(slices.DeleteFunc(voters, func(id uint32) bool { return slices.Contains(failedNodeIDs, id) })) <= voterCount/2
}

// chooseNodes returns the IDs of the nodes that target selects. A rack is that of the busiest leader.
func chooseNodes(status *meridianv1.ClusterStatus, target, site string) (nodeIDs []uint32, err error) {
	if target == workload.TargetSite {
		for _, node := range status.Nodes {
			if node.Location.GetSite() == site {
				nodeIDs = append(nodeIDs, node.Id)
			}
		}
		return nodeIDs, nil
	}
	if target == workload.TargetShardMajority {
		for _, shard := range status.Shards {
			voters := listVoters(shard)
			majority := voters[:len(voters)/2+1]
			if slices.ContainsFunc(status.Shards, func(other *meridianv1.GroupStatus) bool { return !losesMajority(other, majority) }) {
				return majority, nil
			}
		}
		return nil, fmt.Errorf("target %s needs more than %d nodes: every shard would lose its majority", target, len(status.Nodes))
	}
	leaderCounts := map[uint32]int{}
	for _, shard := range status.Shards {
		leaderCounts[shard.Leader]++
	}
	compareLeaderCounts := func(a, b *meridianv1.NodeStatus) int { return leaderCounts[a.Id] - leaderCounts[b.Id] }
	busiest := slices.MaxFunc(status.Nodes, compareLeaderCounts)
	if target == workload.TargetLeaderPair {
		followers := slices.DeleteFunc(slices.Clone(status.Nodes), func(node *meridianv1.NodeStatus) bool {
			return node == busiest || !slices.ContainsFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
				return shard.Leader == busiest.Id && slices.Contains(listVoters(shard), node.Id)
			})
		})
		if len(followers) == 0 {
			return nil, fmt.Errorf("target %s needs a follower of node %d, which has none", target, busiest.Id)
		}
		return []uint32{busiest.Id, slices.MaxFunc(followers, compareLeaderCounts).Id}, nil
	}
	for _, node := range status.Nodes {
		isInRack := node.Location.GetRack() == busiest.Location.GetRack()
		if node == busiest || target == workload.TargetAll || (target == workload.TargetRack && isInRack) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs, nil
}
