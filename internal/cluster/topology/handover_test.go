package topology

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func countElections(status *meridianv1.ClusterStatus) (electionCount uint64) {
	for _, node := range status.Nodes {
		electionCount += node.Usage.GetElectionsTotal()
	}
	return electionCount
}

func TestStoppingNodeTransfersEveryLeadershipAndGetsNoneBack(t *testing.T) {
	c := startTestCluster(t, 3, 60, 3)
	c.RunFor(2 * testSettleTime)
	before := c.waitUntilSettled(time.Minute)
	stopping, isDone := before.TopologyGroup.Leader, false
	c.nodes[stopping].agent.HandOverLeaderships(func() { isDone = true })
	c.RunUntil(func() bool { return isDone }, 5*time.Second)
	for range 2 {
		status := c.getStatus()
		if leaderCount := status.Nodes[stopping-1].LeaderCount; !isDone || leaderCount != 0 || status.TopologyGroup.Leader == stopping || !status.Available {
			t.Fatalf("done %t, and node %d leads %d shards; expected an available cluster in which it leads nothing: %v", isDone, stopping, leaderCount, status)
		}
		if actual, expected := countElections(status), countElections(before); actual != expected {
			t.Fatalf("%d elections, expected %d as before", actual, expected)
		}
		c.RunFor(3 * testSettleTime)
	}
}

func TestNodesThatAllStopDoNotWaitForEachOther(t *testing.T) {
	c := startTestCluster(t, 3, 6, 3)
	before, doneCount := c.getStatus(), 0
	for id := range uint32(3) {
		c.nodes[id+1].agent.HandOverLeaderships(func() { doneCount++ })
	}
	if !c.RunUntil(func() bool { return doneCount == 3 }, time.Second) {
		t.Fatalf("%d nodes have finished after a second, expected 3", doneCount)
	}
	for index, shard := range c.getStatus().Shards {
		if shard.Term != before.Shards[index].Term {
			t.Errorf("shard %d has term %d, expected %d as before", shard.Id, shard.Term, before.Shards[index].Term)
		}
	}
}
