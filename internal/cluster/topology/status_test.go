package topology

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// For a second after a quick restart, the leader still counts the responses of the follower's previous process.
func TestReplicaIsNotHealthyBeforeItHasOpenedItsFiles(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	follower := c.getStatus().Shards[0].Leader%3 + 1
	c.nodes[follower].Kill()
	c.startNode(follower)
	c.nodes[follower].StallQueues("apply-1", time.Minute)
	for deadline := c.Now() + 2*time.Second; c.Now() < deadline; c.RunFor(20 * time.Millisecond) {
		for _, reported := range c.getStatus().Shards[0].Replicas {
			if reported.Node == follower && reported.Health == meridianv1.ReplicaHealth_REPLICA_HEALTH_OK {
				t.Fatalf("the replica on node %d is healthy, although it has not opened its files", follower)
			}
		}
	}
}
