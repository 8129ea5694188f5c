package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// cutPower stops nodes, and loses their unsynced writes and their recorded positions.
func (c *testCluster) cutPower(ids ...uint32) {
	for _, id := range ids {
		c.nodes[id].PowerOff()
		c.nodes[id].positions = &replica.MemoryPositionStore{}
	}
}

// waitUntilInitialVotersAreCleared waits until a wiped node no longer returns under its initial replica IDs.
func (c *testCluster) waitUntilInitialVotersAreCleared() {
	c.RunUntil(func() bool {
		return !slices.ContainsFunc(c.findAgent().State().Groups, func(group *meridianv1.GroupRecord) bool { return len(group.InitialVoters) > 0 })
	}, time.Minute)
	c.RunFor(time.Second)
}

func TestClusterIsNotSettledOnceAFollowerHasFailed(t *testing.T) {
	for name, fail := range map[string]func(c *testCluster){
		"killed":    func(c *testCluster) { c.nodes[2].Kill() },
		"power off": func(c *testCluster) { c.cutPower(2) },
		"rebooted and opening": func(c *testCluster) {
			c.cutPower(2)
			c.startNode(2)
			c.nodes[2].StallQueues("apply-", time.Minute)
		},
		"wiped": func(c *testCluster) {
			c.cutPower(2)
			c.nodes[2].Disk().Wipe()
			c.startNode(2)
		},
		"full disk": func(c *testCluster) {
			c.nodes[2].Disk().SetFull(true)
			c.RunFor(300 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 3, 1, 3)
			c.waitUntilInitialVotersAreCleared()
			fail(c)
			if status := c.getStatus(); status.Settled || status.FailuresTolerated != 0 {
				t.Fatalf("status %v, expected one that is not settled and tolerates no failure", status)
			}
		})
	}
}

func TestClusterIsNotSettledUntilADrainHasFinished(t *testing.T) {
	for _, asked := range []uint32{1, 2, 3, 4} {
		c := startTestCluster(t, 4, 4, 3)
		if err := c.setNodeState(4, meridianv1.NodeState_NODE_STATE_DRAINING); err != nil {
			t.Fatal(err)
		}
		var status *meridianv1.ClusterStatus
		for deadline := c.Now() + time.Minute; !status.GetSettled() && c.Now() < deadline; c.RunFor(10 * time.Millisecond) {
			c.nodes[asked].agent.CollectStatus(func(collected *meridianv1.ClusterStatus) { status = collected })
		}
		if !status.Settled || status.Nodes[3].ReplicaCount > 0 {
			t.Fatalf("status %v from node %d, expected it to settle with no replica on node 4", status, asked)
		}
	}
}

func TestToleratedFailuresCountRacksInEachVoterSet(t *testing.T) {
	for _, test := range []struct {
		name          string
		isJoint       bool
		downNode      uint32
		expectedCount int32
	}{
		{"two of four voters in one rack", false, 0, 0},
		{"joint", true, 0, 1},
		{"joint without the joining voter", true, 4, 0},
		{"joint without the leaving voter", true, 1, 0},
	} {
		p := newTestPlanner(t, 4, 3, 1, 3)
		var members []*meridianv1.MemberReport
		reports := map[uint32]*meridianv1.NodeReport{}
		for node := uint32(1); node <= 4; node++ {
			id := uint64(replica.InitialID(platform.NodeID(node)))
			members = append(members, &meridianv1.MemberReport{ReplicaId: id, CaughtUp: true, Leaving: test.isJoint && node == 1, Joining: test.isJoint && node == 4})
			reports[node] = &meridianv1.NodeReport{Replicas: []*meridianv1.ReplicaReport{{Group: 1, ReplicaId: id, Leader: node == 2, Term: 1}}}
		}
		reports[2].Replicas[0].Members = members
		delete(reports, test.downNode)
		if count := buildStatus(p.State, reports).Shards[0].FailuresTolerated; count != test.expectedCount {
			t.Errorf("%s: %d failures are tolerated, expected %d", test.name, count, test.expectedCount)
		}
	}
}

func TestStatusAsksForADiskConfirmationIfALiveNodeHasLostItsVoter(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	c.waitUntilInitialVotersAreCleared()
	c.cutPower(1, 2, 3)
	if err := c.nodes[3].Disk().Files().RemoveAll("/replicas"); err != nil {
		t.Fatal(err)
	}
	for id := range uint32(3) {
		c.startNode(id + 1)
	}
	c.RunFor(5 * time.Second)
	warnings := strings.Join(c.getStatus().Warnings, "\n")
	for id := uint32(1); id <= 3; id++ {
		if isAdvised := strings.Contains(warnings, fmt.Sprint("meridian node confirm-disk ", id)); isAdvised != (id != 3) {
			t.Fatalf("warnings %q, expected confirm-disk for exactly nodes 1 and 2", warnings)
		}
	}
}

func TestSplitWaitsForTheEndOfAJointConfiguration(t *testing.T) {
	members := []replica.MemberStatus{
		{Replica: replica.InitialID(1), IsLeaving: true}, {Replica: replica.InitialID(2)}, {Replica: replica.InitialID(3)},
		{Replica: replica.InitialID(4), IsJoining: true},
	}
	if _, isValid := encodeChildVoters(members, 2); isValid {
		t.Fatal("the child would start with both voter sets of its parent as one")
	}
}
