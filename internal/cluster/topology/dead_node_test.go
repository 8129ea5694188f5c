package topology

import (
	"testing"
	"time"
)

func TestElectionsOfTheTopologyGroupDoNotRestartTheDeadNodeTimeout(t *testing.T) {
	c := startTestCluster(t, 4, 4, 3)
	c.nodes[4].Kill()
	for deadline := c.Now() + 3*testDeadNodeTimeout; c.getStatus().Nodes[3].ReplicaCount > 0; {
		if c.Now() > deadline {
			t.Fatalf("node 4 keeps its replicas after %v of silence", 3*testDeadNodeTimeout)
		}
		c.RunFor(testDeadNodeTimeout / 2)
		leader := c.nodes[c.getStatus().TopologyGroup.Leader]
		leader.Pause()
		c.RunFor(time.Second)
		leader.Resume()
	}
}

func TestSilenceOfANodeThatHasReturnedIsForgotten(t *testing.T) {
	c := startTestCluster(t, 4, 4, 3)
	expectedCount := c.getStatus().Nodes[3].ReplicaCount
	for range 3 {
		c.nodes[4].Kill()
		leader := c.nodes[c.getStatus().TopologyGroup.Leader]
		leader.Pause()
		c.RunFor(time.Second)
		leader.Resume()
		c.RunFor(testDeadNodeTimeout - 3*time.Second)
		if count := c.getStatus().Nodes[3].ReplicaCount; count != expectedCount {
			t.Fatalf("node 4 has %d replicas before the timeout, expected %d", count, expectedCount)
		}
		c.startNode(4)
		c.waitUntilSettled(10 * time.Second)
	}
}
