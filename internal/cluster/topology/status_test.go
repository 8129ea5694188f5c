package topology

import (
	"errors"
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

func TestStatusListsTheChildOfAnUnrecordedSplit(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 1, 3)
	p.plan()
	p.advance()
	if _, err := p.startSplit(1, 16383); err != nil {
		t.Fatal(err)
	}
	reports := map[uint32]*meridianv1.NodeReport{1: p.observer.getReport(1), 2: p.observer.getReport(2), 3: p.observer.getReport(3)}
	if shards := buildStatus(p.State, reports).Shards; len(shards) != 1 {
		t.Fatalf("the shards before any replica of the child exists are %v, expected 1", shards)
	}
	for _, report := range reports {
		child := report.Replicas[0].CloneVT()
		child.Group = 2
		report.Replicas = []*meridianv1.ReplicaReport{report.Replicas[0], child, report.Replicas[1]}
	}
	original := p.CloneVT()
	status := buildStatus(p.State, reports)
	if len(status.Shards) != 2 || status.Shards[0].LastSlot != 8191 || status.Shards[1].FirstSlot != 8192 || status.Shards[1].Leader == 0 {
		t.Fatalf("the shards are %v, expected both halves with their leaders", status.Shards)
	}
	if status.Settled || status.TopologyVersion != p.Version || !p.EqualVT(original) {
		t.Errorf("settled is %v at version %d with topology %v, expected false and the unchanged topology %v", status.Settled, status.TopologyVersion, p.Topology, original)
	}
	for _, shard := range status.Shards {
		if _, err := p.startSplit(shard.Id, shard.LastSlot); !errors.As(err, new(retryableError)) {
			t.Errorf("the split of the listed shard %d returned %v, expected a retryable error", shard.Id, err)
		}
	}
}

func TestStoppingNodeIsNeitherSettledNorTolerated(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	follower := c.getStatus().Shards[0].Leader%3 + 1
	c.nodes[follower].agent.HandOverLeaderships(func() {})
	for deadline := c.Now() + 2*time.Second; c.Now() < deadline; c.RunFor(20 * time.Millisecond) {
		status := c.getStatus()
		if status.Settled || status.FailuresTolerated != 0 || !strings.Contains(strings.Join(status.Warnings, "\n"), "is stopping") {
			t.Fatalf("while node %d stops, the status is %v, expected it unsettled, with no tolerated failure and a warning", follower, status)
		}
	}
}

func TestStatusReportsLiveNodesWithOneClientAddress(t *testing.T) {
	b := statusBuilder{status: &meridianv1.ClusterStatus{}}
	for index, address := range []string{"balancer:1", "own:1", "balancer:1", "own:1", "balancer:1"} {
		// Node 4 is down, and node 2 may have taken over its address.
		b.status.Nodes = append(b.status.Nodes, &meridianv1.NodeStatus{Id: uint32(index + 1), Live: index != 3, Location: &meridianv1.NodeLocation{ClientAddress: address}})
	}
	b.addSharedAddressWarnings()
	if expected := "3 nodes, the first of which are 1 and 3, advertise the same client address balancer:1"; len(b.status.Warnings) != 1 || !strings.HasPrefix(b.status.Warnings[0], expected) {
		t.Errorf("warnings %q, expected only %q", b.status.Warnings, expected)
	}
}
