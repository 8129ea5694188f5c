package topology

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/health"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	testDeadNodeTimeout = 8 * time.Second
	testSettleTime      = 3 * time.Second
)

// testCluster runs real agents and replica hosts in a simulation. Its shards are topology machines
// that never get an entry, which is enough for snapshots and membership changes.
type testCluster struct {
	*environment.Environment
	t     testing.TB
	nodes map[uint32]*testNode
	// hasHealthTables gives each process that starts from now on a health.Table.
	hasHealthTables bool
	// splitMetadata is from the latest proposal of a split.
	splitMetadata []byte
	// slowLink limits the topology frames for one node.
	slowLink slowLink
}

type testNode struct {
	*environment.Node
	location  *meridianv1.NodeLocation
	initial   State
	positions *replica.MemoryPositionStore
	agent     *Agent
	// incarnation is that of Options for the node's next process.
	incarnation   uint64
	hasLossyLinks bool
	// traffic counts what the node has sent.
	traffic traffic
}

type traffic struct {
	frameCounts, byteCounts [platform.ServiceHealth + 1]int
	destinations            map[platform.NodeID]bool
	maxFrameBytes           int
}

// countingNetwork adds each frame to traffic.
type countingNetwork struct {
	platform.Network
	traffic *traffic
}

func (n countingNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	n.traffic.frameCounts[service]++
	n.traffic.destinations[destination] = true
	frameBytes := 0
	for _, part := range parts {
		frameBytes += len(part)
	}
	n.traffic.byteCounts[service] += frameBytes
	n.traffic.maxFrameBytes = max(n.traffic.maxFrameBytes, frameBytes)
	return n.Network.Send(destination, service, parts...)
}

func newTraffic() traffic { return traffic{destinations: map[platform.NodeID]bool{}} }

func newLocation(index, rackCount int) *meridianv1.NodeLocation {
	name := fmt.Sprint("machine", index)
	return &meridianv1.NodeLocation{PeerAddress: name + ":2", ClientAddress: name + ":1", Machine: name, Rack: fmt.Sprint("rack", index%rackCount)}
}

func newTestSettings(nodeCount, shardCount, replicaCount int) *meridianv1.ClusterSettings {
	return &meridianv1.ClusterSettings{
		ReplicaCount: uint32(replicaCount), InitialNodeCount: uint32(nodeCount), InitialShardCount: uint32(shardCount), ClientAddresses: []string{"node1:7400"},
	}
}

func newEmptyCluster(t testing.TB) *testCluster {
	return &testCluster{Environment: environment.New(1), t: t, nodes: map[uint32]*testNode{}}
}

// newTestJoin returns the join of the process at newLocation(index, rackCount).
func newTestJoin(index, rackCount int) *meridianv1.JoinRequest {
	return &meridianv1.JoinRequest{Location: newLocation(index, rackCount), JoinKey: uint64(1000 + index), Incarnation: uint64(2001 + 2*index)}
}

func newTestFormation(t testing.TB, settings *meridianv1.ClusterSettings, credentials ...*meridianv1.Credential) *Formation {
	unformed, err := NewUnformedState(settings, credentials)
	if err != nil {
		t.Fatal(err)
	}
	return NewFormation(unformed, "formation", newTestJoin(0, int(settings.ReplicaCount)))
}

// startFormingCluster returns a cluster that its first replicaCount nodes have just formed. None of them has run yet.
func startFormingCluster(t testing.TB, nodeCount, shardCount, replicaCount int, credentials ...*meridianv1.Credential) *testCluster {
	c, formation := newEmptyCluster(t), newTestFormation(t, newTestSettings(nodeCount, shardCount, replicaCount), credentials...)
	for index := 1; index < replicaCount; index++ {
		_, err := formation.AddJoin(newTestJoin(index, replicaCount))
		c.check(err)
	}
	initial, _ := formation.BuildState()
	for index := range replicaCount {
		join := newTestJoin(index, replicaCount)
		c.registerNode(uint32(index+1), join.Location, initial).incarnation = join.Incarnation
		c.startNode(uint32(index + 1))
	}
	return c
}

// startTestCluster creates a cluster as `meridian init` does, with its nodes in replicaCount racks.
func startTestCluster(t testing.TB, nodeCount, shardCount, replicaCount int) *testCluster {
	c := startFormingCluster(t, nodeCount, shardCount, replicaCount)
	for index := replicaCount; index < nodeCount; index++ {
		c.joinNode(newLocation(index, replicaCount))
	}
	c.waitUntilSettled(5 * time.Second)
	return c
}

func (c *testCluster) addNode(id uint32, location *meridianv1.NodeLocation, initial State) {
	c.registerNode(id, location, initial)
	c.startNode(id)
}

func (c *testCluster) registerNode(id uint32, location *meridianv1.NodeLocation, initial State) *testNode {
	c.nodes[id] = &testNode{Node: c.AddNode(platform.NodeID(id)), location: location, initial: initial, positions: &replica.MemoryPositionStore{}}
	c.nodes[id].OnExit = func(err error) {
		if err != nil {
			c.t.Fatalf("node %d failed: %v", id, err)
		}
	}
	return c.nodes[id]
}

func (c *testCluster) startNode(id uint32) {
	node := c.nodes[id]
	process := node.Start()
	node.traffic = newTraffic()
	network := countingNetwork{slowLinkNetwork{process, c}, &node.traffic}
	var table *health.Table
	agent := NewAgent(Options{
		NodeID: node.ID(), Location: node.location, Runtime: process, Network: network, FS: process.FS(), CachePath: "/topology", Initial: node.initial,
		Incarnation: node.incarnation, HasLossyLinks: func() bool { return node.hasLossyLinks },
		EncodeGenesis: func(*meridianv1.ClusterSettings) []byte { return nil },
		OnChange: func(state State, changes *meridianv1.Topology) {
			if checkRacks(c.t, state, changes.Groups); table != nil {
				table.SetPeers(state.ListShardPeers(node.ID()))
				table.SetRecordedSlowNodes(state.ListSlowNodes())
			}
		},
		PrepareSplit: func(Split) {}, ProposeSplit: func(_ Split, metadata []byte) { c.splitMetadata = metadata },
		Logger: slog.New(slog.DiscardHandler), Tuning: Tuning{DeadNodeTimeout: testDeadNodeTimeout, SettleTime: testSettleTime},
	})
	stoppedAgent := &Agent{options: agent.options, queue: process.NewQueue("stopped")}
	stoppedAgent.queue.Close()
	host, err := replica.OpenHost(replica.HostOptions{
		NodeID: node.ID(), Runtime: process, Network: network, FS: process.FS(), Directory: "/replicas", Positions: node.positions,
		Tuning: replica.Tuning{SegmentBytes: 64 << 10}, Topology: agent,
		OpenMachine: func(id replica.GroupID, directory string, _ []byte, group replica.Group) (replica.Machine, replica.Checkpoint, error) {
			if id != replica.TopologyGroupID {
				return stoppedAgent.OpenMachine(process.FS(), directory, group)
			}
			return agent.OpenMachine(process.FS(), directory, group)
		},
		OnLeaderChange: func(group replica.GroupID, leader platform.NodeID, _ uint64) {
			if group == replica.TopologyGroupID {
				agent.SetLocalLeader(leader)
			}
		},
	})
	if err != nil {
		c.t.Fatal(err)
	}
	if c.hasHealthTables {
		table = startHealthTable(process, agent, host)
	}
	agent.Start(host)
	node.agent, node.incarnation = agent, 0
}

// checkRacks fails the test if a group is placed twice in one rack, or a shard on too few nodes.
func checkRacks(t testing.TB, state State, groups []*meridianv1.GroupRecord) {
	for _, group := range groups {
		for index, node := range group.Placement {
			if state.sharesRack(node, group.Placement[:index]) || group.Id != topologyGroupID && len(group.Placement) != state.GetReplicaCount() && state.Policy.GetReplicaCount() == 0 {
				t.Fatalf("version %d: group %d has placement %v", state.Version, group.Id, group.Placement)
			}
		}
	}
}

// findAgent returns the agent of the running node with the highest ID.
func (c *testCluster) findAgent() *Agent {
	for id := uint32(len(c.nodes)); ; id-- {
		if c.nodes[id].Process() != nil {
			return c.nodes[id].agent
		}
	}
}

func (c *testCluster) sendRequest(destination uint32, request *meridianv1.TopologyRequest) (response *meridianv1.TopologyResponse, err error) {
	c.findAgent().SendRequest(platform.NodeID(destination), request, 5*time.Second, func(r *meridianv1.TopologyResponse, e error) { response, err = r, e })
	c.RunUntil(func() bool { return response != nil || err != nil }, time.Minute)
	return response, err
}

func newJoinRequest(location *meridianv1.NodeLocation, key uint64) *meridianv1.TopologyRequest {
	return NewJoinRequest(&meridianv1.JoinRequest{Location: location, JoinKey: key})
}

func (c *testCluster) joinNode(location *meridianv1.NodeLocation) uint32 {
	c.t.Helper()
	response, err := c.sendRequest(0, newJoinRequest(location, c.Random().Uint64()))
	if err != nil {
		c.t.Fatal(err)
	}
	c.addNode(response.CreatedId, location, c.findAgent().State())
	return response.CreatedId
}

func (c *testCluster) setNodeState(id uint32, state meridianv1.NodeState) error {
	body := &meridianv1.TopologyRequest_SetNodeState{SetNodeState: &meridianv1.NodeRecord{Id: id, State: state}}
	_, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: body})
	return err
}

func (c *testCluster) getStatus() (status *meridianv1.ClusterStatus) {
	c.findAgent().CollectStatus(func(collected *meridianv1.ClusterStatus) { status = collected })
	c.RunUntil(func() bool { return status != nil }, time.Minute)
	return status
}

func (c *testCluster) waitUntil(timeout time.Duration, condition func(*meridianv1.ClusterStatus) bool) *meridianv1.ClusterStatus {
	c.t.Helper()
	for deadline := c.Now() + timeout; ; c.RunFor(200 * time.Millisecond) {
		if status := c.getStatus(); condition(status) {
			return status
		} else if c.Now() > deadline {
			c.t.Fatalf("the condition is false after %v; status: %v", timeout, status)
		}
	}
}

func (c *testCluster) waitUntilSettled(timeout time.Duration) *meridianv1.ClusterStatus {
	c.t.Helper()
	return c.waitUntil(timeout, isSettled)
}

func isSettled(status *meridianv1.ClusterStatus) bool {
	return status.Settled && status.TopologyGroup.FailuresTolerated == int32(status.ReplicaCount/2)
}

// hasLoads returns a condition on the replicas, and unless that is nil on the leaders, of each listed node.
func hasLoads(replicaCounts, leaderCounts []uint32) func(*meridianv1.ClusterStatus) bool {
	return func(status *meridianv1.ClusterStatus) bool {
		var replicas, leaders []uint32
		for _, node := range status.Nodes {
			replicas, leaders = append(replicas, node.ReplicaCount), append(leaders, node.LeaderCount)
		}
		return slices.Equal(replicas, replicaCounts) && (leaderCounts == nil || slices.Equal(leaders, leaderCounts))
	}
}

func (c *testCluster) waitForLoads(timeout time.Duration, replicaCounts, leaderCounts []uint32) {
	c.t.Helper()
	c.waitUntil(timeout, hasLoads(replicaCounts, leaderCounts))
}
