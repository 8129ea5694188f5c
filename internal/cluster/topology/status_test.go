package topology

import (
	"strings"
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

func TestLagOfPausedLeaderOmitsTheEntriesThatItStored(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	before := c.waitUntilSettled(time.Minute).TopologyGroup
	c.nodes[before.Leader].Pause()
	after := c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool {
		return status.TopologyGroup.Leader != 0 && status.TopologyGroup.CommitIndex > before.CommitIndex
	}).TopologyGroup
	var lagEntries uint64
	for _, replica := range after.Replicas {
		if replica.Node == before.Leader {
			lagEntries = replica.LagEntries
		}
	}
	if expected := after.CommitIndex - before.CommitIndex; lagEntries != expected {
		t.Errorf("the lag is %d at commit index %d, expected %d", lagEntries, after.CommitIndex, expected)
	}
}

func TestUnavailableClusterDoesNotReportThatActionsCommit(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	c.nodes[2].Kill()
	c.nodes[3].Kill()
	status := c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool {
		return status.TopologyGroup.Leader == 0 && !status.Available
	})
	if warnings := strings.Join(status.Warnings, "\n"); !strings.Contains(warnings, "topology group has no leader") || strings.Contains(warnings, "actions commit") {
		t.Errorf("the warnings of an unavailable cluster are:\n%s", warnings)
	}
}
