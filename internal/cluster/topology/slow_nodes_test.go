package topology

import (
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

type testHealthSource struct {
	*Agent
	host *replica.Host
}

func (s testHealthSource) GetSyncTime() time.Duration        { return s.host.Status().SyncLatency }
func (s testHealthSource) ListApplyQueues() []platform.Queue { return nil }
func (s testHealthSource) GetStealFraction() float64         { return 0 }
func (s testHealthSource) IsBusy() bool                      { return false }
func (testHealthSource) GetUtilization() float64             { return 0 }
func (testHealthSource) LeadsBusyShards() bool               { return false }

func startHealthTable(process *environment.Process, agent *Agent, host *replica.Host) *health.Table {
	table := health.NewTable(health.Options{NodeID: agent.options.NodeID, Runtime: process, Network: process, Logger: slog.New(slog.DiscardHandler)})
	if err := agent.State().ApplyVersions(process.ClusterVersion()); err != nil {
		process.Fatal(err)
	}
	table.SetPeers(agent.State().ListShardPeers(agent.options.NodeID))
	agent.FollowHealth(table)
	table.Start(testHealthSource{agent, host})
	return table
}

// startClusterWithHealthTables returns a settled cluster whose controller has warmed up.
func startClusterWithHealthTables(t *testing.T, nodeCount, shardCount int) *testCluster {
	c := startTestCluster(t, nodeCount, shardCount, 3)
	c.hasHealthTables = true
	for id := range uint32(nodeCount) {
		c.nodes[id+1].Kill()
	}
	for id := range uint32(nodeCount) {
		c.startNode(id + 1)
	}
	c.RunFor(30 * time.Second)
	c.waitUntilSettled(0)
	return c
}

// throttleNode stops a node for 80 of each 114 ms, for duration from now.
func (c *testCluster) throttleNode(id uint32, duration time.Duration) {
	for start := time.Duration(0); start < duration; start += 114 * time.Millisecond {
		c.Schedule(start, c.nodes[id].Pause)
		c.Schedule(start+80*time.Millisecond, c.nodes[id].Resume)
	}
}

func (c *testCluster) countLedShards(id uint32) (count int) {
	for _, group := range c.nodes[id].agent.host.Status().Groups {
		if group.State == replica.StateLeader && group.Group != replica.TopologyGroupID {
			count++
		}
	}
	return count
}

// expectEvacuation checks that a node loses its shards within timeout, and leads none for duration after that.
func (c *testCluster) expectEvacuation(id uint32, timeout, duration time.Duration) {
	c.t.Helper()
	if c.countLedShards(id) == 0 || !c.RunUntil(func() bool { return c.countLedShards(id) == 0 }, timeout) {
		c.t.Fatalf("node %d leads %d shards, expected it to lose some within %v", id, c.countLedShards(id), timeout)
	}
	if c.RunUntil(func() bool { return c.countLedShards(id) > 0 }, duration) {
		c.t.Fatalf("node %d leads a shard again", id)
	}
}

func TestLeadersLeaveThrottledNodeAndReturn(t *testing.T) {
	for id := uint32(1); id <= 6; id++ {
		c := startClusterWithHealthTables(t, 6, 12)
		c.throttleNode(id, 10*time.Second)
		c.expectEvacuation(id, 1500*time.Millisecond, 15*time.Second)
		for otherID, other := range c.nodes {
			if slowNodes := other.agent.State().ListSlowNodes(); !slices.Equal(slowNodes, []platform.NodeID{platform.NodeID(id)}) {
				t.Fatalf("the topology of node %d lists %v as slow, expected node %d", otherID, slowNodes, id)
			}
		}
		c.waitUntil(0, func(status *meridianv1.ClusterStatus) bool {
			return status.Nodes[id-1].Usage.GetSlowness().GetSignal() == health.SchedulingDelay.String() && status.TopologyGroup.Leader != id
		})
		c.waitForLoads(10*time.Second, repeatCount(6, 6), repeatCount(2, 6))
		if slowNodes := c.findAgent().State().ListSlowNodes(); slowNodes != nil {
			t.Fatalf("the topology lists %v as slow after the return", slowNodes)
		}
	}
}

func TestLeadersLeaveThrottledNodeWithoutController(t *testing.T) {
	c := startClusterWithHealthTables(t, 3, 6)
	for _, node := range c.nodes {
		node.agent.queue.Post(func() { node.agent.controller = nil })
	}
	id := uint32(c.nodes[1].agent.localLeader)%3 + 1
	c.throttleNode(id, 10*time.Second)
	c.expectEvacuation(id, 2*time.Second, 8*time.Second)
	if slowNodes := c.findAgent().State().ListSlowNodes(); slowNodes != nil {
		t.Fatalf("the topology lists %v as slow, so a controller has run", slowNodes)
	}
}

func TestLeadersLeaveASlowDiskPromptly(t *testing.T) {
	for _, syncLatency := range []time.Duration{120 * time.Millisecond, 200 * time.Millisecond} {
		c := startClusterWithHealthTables(t, 3, 6)
		id := uint32(c.nodes[1].agent.localLeader)%3 + 1
		c.nodes[id].Disk().SyncLatency = syncLatency
		// Each credential is a write to every node's log.
		for index := range 120 {
			c.Schedule(time.Duration(index)*10*time.Millisecond, func() {
				c.nodes[id].agent.SendRequest(0, newCredentialRequest(uint64(index+1), false), time.Second, func(*meridianv1.TopologyResponse, error) {})
			})
		}
		c.expectEvacuation(id, 1200*time.Millisecond, 5*time.Second)
	}
}

func TestNoLeaderMovesIfAllNodesAreThrottled(t *testing.T) {
	c := startClusterWithHealthTables(t, 3, 6)
	for id := range uint32(3) {
		c.RunFor(30 * time.Millisecond)
		c.throttleNode(id+1, 20*time.Second)
	}
	hasMoved := func() bool { return c.countLedShards(1) != 2 || c.countLedShards(2) != 2 }
	if c.RunUntil(hasMoved, 20*time.Second) {
		t.Fatalf("a leader has moved at %v", c.Now())
	}
}

func TestReturnedNodeLeadsOnceItMatchesPeersUnlessItFlaps(t *testing.T) {
	c := startClusterWithHealthTables(t, 3, 6)
	id := uint32(c.nodes[1].agent.localLeader)%3 + 1
	for _, isFirstReturn := range []bool{true, false} {
		c.nodes[id].Kill()
		c.RunFor(2 * time.Second)
		c.startNode(id)
		c.RunFor(100 * time.Millisecond)
		if hasLed := c.RunUntil(func() bool { return c.countLedShards(id) > 0 }, testSettleTime-200*time.Millisecond); hasLed != isFirstReturn {
			t.Fatalf("isFirstReturn %t: leading before the settle time is %t", isFirstReturn, hasLed)
		}
		c.waitForLoads(5*time.Second, repeatCount(6, 3), repeatCount(2, 3))
	}
}

// A node without a shard has an idle disk, beside which every busy one would count as slow.
func TestNodesWithoutShardsAreNoPeersOfTheHealthTable(t *testing.T) {
	p := newTestPlanner(t, 7, 7, 1, 3)
	p.plan()
	hosts := ListHosts(p.Shards()[0])
	for id := platform.NodeID(1); id <= 7; id++ {
		var expected []platform.NodeID
		if slices.Contains(hosts, id) {
			expected = slices.DeleteFunc(slices.Sorted(slices.Values(hosts)), func(host platform.NodeID) bool { return host == id })
		}
		if peers := p.ListShardPeers(id); !slices.Equal(peers, expected) {
			t.Errorf("node %d has the peers %v, expected %v", id, peers, expected)
		}
	}
}
