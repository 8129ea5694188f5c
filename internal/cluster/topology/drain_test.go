package topology

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// startFourRackCluster returns a settled cluster with node N in rack N-1.
func startFourRackCluster(t *testing.T) *testCluster {
	c := startTestCluster(t, 3, 4, 3)
	c.joinNode(newLocation(3, 4))
	c.waitForLoads(20*time.Second, repeatCount(3, 4), nil)
	c.waitUntilSettled(20 * time.Second)
	return c
}

func TestDrainIsRefusedIfOnlyARackThatIsDownCouldTakeTheReplicas(t *testing.T) {
	for downtime, expectedError := range map[time.Duration]error{time.Second: ErrUnavailable, 2 * testDeadNodeTimeout: ErrRefused} {
		c := startFourRackCluster(t)
		c.nodes[4].Kill()
		c.RunFor(downtime)
		if err := c.setNodeState(2, meridianv1.NodeState_NODE_STATE_DRAINING); !errors.Is(err, expectedError) || !strings.Contains(err.Error(), "nodes [4] are down") {
			t.Fatalf("drain after %v: error %v, expected %v that names node 4", downtime, err, expectedError)
		}
	}
}

func TestDrainThatLosesItsTargetIsReportedAndDoesNotBlockARemoval(t *testing.T) {
	c := startFourRackCluster(t)
	if err := c.setNodeState(2, meridianv1.NodeState_NODE_STATE_DRAINING); err != nil {
		t.Fatal(err)
	}
	c.nodes[4].Kill()
	c.RunFor(2 * testDeadNodeTimeout)
	if warnings := strings.Join(c.getStatus().Warnings, "\n"); !strings.Contains(warnings, "node 2 cannot be emptied") {
		t.Fatalf("warnings %q, expected one about node 2", warnings)
	}
	if err := c.setNodeState(2, meridianv1.NodeState_NODE_STATE_ACTIVE); err != nil {
		t.Fatal(err)
	}
	if err := c.setNodeState(4, meridianv1.NodeState_NODE_STATE_REMOVING); err != nil {
		t.Fatal(err)
	}
	c.waitForLoads(20*time.Second, repeatCount(4, 3), nil)
}

func TestEmptyDeadNodeCanBeRemovedWhileAnotherCannotBeDrained(t *testing.T) {
	c := startFourRackCluster(t)
	c.nodes[4].Kill()
	c.waitForLoads(3*testDeadNodeTimeout, []uint32{4, 4, 4, 0}, nil)
	// Earlier releases accepted this drain.
	p := &planner{draft: newDraft(c.findAgent().State()), observer: c.nodes[c.getStatus().TopologyGroup.Leader].agent.controller.observer}
	p.editNode(2).State = meridianv1.NodeState_NODE_STATE_DRAINING
	if err := p.checkDrain(4); err != nil {
		t.Fatal(err)
	}
}

func TestNodeWithAWrongRackCanBeReplaced(t *testing.T) {
	for _, isRemovedFirst := range []bool{false, true} {
		c := startFormingCluster(t, 5, 1, 3)
		corrected, wrong := newLocation(3, 3), newLocation(3, 3)
		wrong.Rack = c.nodes[2].location.Rack
		c.joinNode(wrong)
		c.RunFor(3 * time.Second)
		c.nodes[4].Kill()
		if isRemovedFirst {
			if err := c.setNodeState(4, meridianv1.NodeState_NODE_STATE_REMOVING); err != nil {
				t.Fatal(err)
			}
		}
		c.joinNode(corrected)
		c.joinNode(newLocation(4, 3))
		c.waitUntilSettled(20 * time.Second)
	}
}

func TestMachineOfAThreeNodeClusterCanMoveToAnotherRack(t *testing.T) {
	c := startTestCluster(t, 3, 3, 3)
	moved := c.nodes[3].location.CloneVT()
	moved.Rack = "another rack"
	if _, err := c.sendRequest(0, newJoinRequest(moved, 1)); err == nil {
		t.Fatal("a node joined at the address of a live one")
	}
	c.nodes[3].Kill()
	c.joinNode(moved)
	c.waitUntil(20*time.Second, func(status *meridianv1.ClusterStatus) bool { return isSettled(status) && len(status.Nodes) == 3 })
}

func TestDeadTargetOfADrainDoesNotBlockTheRebuildOfAnotherNode(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	target, spare := c.joinNode(newLocation(3, 3)), c.joinNode(newLocation(4, 3))
	c.RunFor(2 * testSettleTime)
	c.check(c.setNodeState(1, meridianv1.NodeState_NODE_STATE_DRAINING))
	if !c.RunUntil(func() bool { return slices.Contains(c.findAgent().State().Groups[0].Placement, target) }, time.Minute) {
		t.Fatalf("the shard does not move to node %d", target)
	}
	c.nodes[target].Kill()
	c.RunFor(2 * testDeadNodeTimeout)
	c.nodes[2].Kill()
	c.waitUntil(4*testDeadNodeTimeout, func(status *meridianv1.ClusterStatus) bool {
		return slices.Contains(status.Shards[0].Placement, spare) && status.Shards[0].FailuresTolerated == 1
	})
	c.startNode(target)
	c.waitForLoads(time.Minute, []uint32{0, 0, 1, 1, 1}, nil)
}
