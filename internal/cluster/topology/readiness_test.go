package topology

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// verifyReplicas takes a node after the first three for a new one.
func (c *testCluster) verifyReplicas(id uint32) (result error) {
	isDone := false
	c.nodes[id].agent.VerifyReplicas(id > 3, func(err error) { result, isDone = err, true })
	if !c.RunUntil(func() bool { return isDone }, time.Minute) {
		c.t.Fatal("VerifyReplicas has not finished")
	}
	return result
}

// requireMajorityOnceReady waits until VerifyReplicas of the node id succeeds, and requires that node 1 can then be killed.
func (c *testCluster) requireMajorityOnceReady(id uint32) {
	for deadline := c.Now() + time.Minute; c.verifyReplicas(id) != nil; c.RunFor(10 * time.Millisecond) {
		if c.Now() > deadline {
			c.t.Fatalf("node %d is not ready: %v", id, c.verifyReplicas(id))
		}
	}
	c.nodes[1].Kill()
	c.waitUntil(5*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return status.Available && status.TopologyGroup.Leader != 0
	})
}

func TestNodeWithEmptyDiskIsReadyOnceItHasReplacedItsPredecessor(t *testing.T) {
	c := startTestCluster(t, 3, 12, 3)
	c.nodes[3].Kill()
	location := c.nodes[3].location
	c.RunFor(2 * time.Second)
	c.requireMajorityOnceReady(c.joinNode(location))
}

func TestNodeAtNewAddressIsReadyOnceItHasReplacedTheSilentNodeOfItsRack(t *testing.T) {
	c := startTestCluster(t, 3, 12, 3)
	c.nodes[3].Kill()
	c.requireMajorityOnceReady(c.joinNode(newLocation(5, 3)))
}

// The topology group's leader still counts the replaced node as live when its replacement first checks.
func TestNewNodeIsNotReadyBesideANodeThatHasJustFailed(t *testing.T) {
	faults := map[string]func(*testCluster, *testNode){
		"paused":   func(_ *testCluster, node *testNode) { node.Pause() },
		"isolated": func(c *testCluster, node *testNode) { c.Partition(node.ID()); c.BlockLink(node.ID(), 4) },
		"stopping": func(_ *testCluster, node *testNode) { node.agent.HandOverLeaderships(func() {}) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 3, 2, 3)
			replaced := c.nodes[2]
			if replaced.agent.controller != nil {
				t.Fatal("node 2 leads the topology group, expected a follower")
			}
			injectFault(c, replaced)
			id := c.joinNode(newLocation(4, 3))
			for deadline := c.Now() + testDeadNodeTimeout/2; c.Now() < deadline; c.RunFor(10 * time.Millisecond) {
				if c.verifyReplicas(id) == nil {
					t.Fatalf("node %d is ready while node 2 holds the replicas of its rack", id)
				}
			}
			replaced.Kill()
			c.requireMajorityOnceReady(id)
		})
	}
}

func TestNewNodeIsReadyBesideARunningNodeOfItsRack(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	c.requireMajorityOnceReady(c.joinNode(newLocation(4, 3)))
}

func TestRestartedNodeIsNotReadyWithoutLeaders(t *testing.T) {
	c := startTestCluster(t, 3, 12, 3)
	for id := range uint32(3) {
		c.nodes[id+1].Kill()
	}
	c.startNode(3)
	c.RunFor(5 * time.Second)
	if c.verifyReplicas(3) == nil {
		t.Fatal("the only running node is ready")
	}
	c.startNode(1)
	c.startNode(2)
	c.RunFor(10 * time.Second)
	c.requireMajorityOnceReady(3)
}

func TestRestartedNodeIsNotReadyBeforeItsOutgoingVoterHasCaughtUp(t *testing.T) {
	const restarted = 1
	c := startTestCluster(t, 3, 1, 3)
	// The move to this node cannot end, because it never opens its replica.
	target := c.joinNode(newLocation(3, 3))
	c.nodes[target].StallQueues("apply-1", time.Hour)
	c.check(c.setNodeState(restarted, meridianv1.NodeState_NODE_STATE_DRAINING))
	c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool {
		return !slices.Contains(status.Shards[0].Placement, restarted)
	})
	c.nodes[restarted].Kill()
	c.startNode(restarted)
	c.nodes[restarted].StallQueues("apply-1", 5*time.Second)
	for deadline := c.Now() + 4*time.Second; c.Now() < deadline; c.RunFor(10 * time.Millisecond) {
		if c.verifyReplicas(restarted) == nil {
			t.Fatalf("node %d is ready before it has opened its replica of shard %v", restarted, c.getStatus().Shards[0])
		}
	}
	c.RunFor(5 * time.Second)
	if err := c.verifyReplicas(restarted); err != nil {
		t.Fatalf("node %d is not ready after it has caught up: %v", restarted, err)
	}
}
