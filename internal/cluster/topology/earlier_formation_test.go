package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// startEarlierRelease returns a cluster as the first three releases began it: node 1 is the topology group's only voter.
func startEarlierRelease(t *testing.T, nodeCount, replicaCount int) *testCluster {
	c := newEmptyCluster(t)
	initial, err := NewInitialState(newTestSettings(nodeCount, 2, replicaCount), []*meridianv1.NodeLocation{nil}, nil)
	c.check(err)
	c.addNode(1, newLocation(0, replicaCount), initial)
	c.RunFor(time.Second)
	host := c.nodes[1].agent.host
	if groups := host.Status().Groups; len(groups) > 0 {
		t.Fatalf("node 1 has created the replicas %+v, expected no sole voter", groups)
	}
	host.Bootstrap(replica.BootstrapOptions{Group: replica.TopologyGroupID, Voters: []replica.ID{replica.InitialID(1)}}, c.check)
	return c
}

// confirmFirstDiskIfAsked reports whether the status asked for the confirmation.
func (c *testCluster) confirmFirstDiskIfAsked() bool {
	c.RunFor(3 * time.Second)
	if !slices.ContainsFunc(c.getStatus().Warnings, func(warning string) bool { return strings.Contains(warning, "confirm-disk 1") }) {
		return false
	}
	_, err := c.sendRequest(1, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_ConfirmDisk{ConfirmDisk: true}, Incarnation: c.nodes[1].agent.incarnation})
	c.check(err)
	return true
}

func TestFormationOfAnEarlierReleaseContinuesWithItsData(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		c := startEarlierRelease(t, 3, 3)
		c.revokeCredential()
		c.joinNode(newLocation(1, 3))
		if c.nodes[1].Kill(); isRebooted {
			c.cutPower(1)
		}
		c.startNode(1)
		if isAsked := c.confirmFirstDiskIfAsked(); isAsked != isRebooted {
			t.Fatalf("isRebooted %t: the status asked for a confirmation: %t", isRebooted, isAsked)
		}
		c.joinNode(newLocation(2, 3))
		c.waitUntilSettled(20 * time.Second)
		c.waitForRevocation(3, 0)
	}
}

func TestPromotionOfAnEarlierReleaseContinuesFromEachStep(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 37 * time.Millisecond {
			t.Run(fmt.Sprintf("%d replicas, after %v", replicaCount, delay), func(t *testing.T) {
				c := startEarlierRelease(t, replicaCount, replicaCount)
				c.revokeCredential()
				for index := 1; index < replicaCount; index++ {
					c.joinNode(newLocation(index, replicaCount))
				}
				c.RunFor(delay)
				c.rebootAllNodes()
				c.confirmFirstDiskIfAsked()
				c.waitUntilSettled(time.Minute)
				c.waitForRevocation(3, 0)
			})
		}
	}
}

func TestEarlyImageOfTheFirstNodeNeverLeadsAlone(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		for _, isMember := range []bool{false, true} {
			c := startEarlierRelease(t, 4, 3)
			first := c.nodes[1]
			c.RunFor(2 * time.Second)
			image := first.Disk().SaveImage()
			for index := 1; index < 4; index++ {
				c.joinNode(newLocation(index, 3))
			}
			c.waitUntilSettled(5 * time.Second)
			if !isMember {
				c.emptyNode(1, stateDraining)
			}
			c.revokeCredential()
			first.PowerOff()
			if first.Disk().Wipe(); hasStarted {
				first.Disk().RestoreImage(image)
			}
			first.positions = &replica.MemoryPositionStore{}
			c.Partition(1)
			c.startNode(1)
			c.RunFor(3 * time.Second)
			c.Heal()
			first.agent.SendRequest(0, newJoinRequest(newLocation(4, 3), 1), 5*time.Second, func(response *meridianv1.TopologyResponse, err error) {
				if response.GetCreatedId() != 5 {
					t.Errorf("hasStarted %t, isMember %t: a new node got the ID %d and error %v, expected 5", hasStarted, isMember, response.GetCreatedId(), err)
				}
			})
			c.RunFor(6 * time.Second)
			c.waitForRevocation(1, 0)
			c.waitUntilSettled(time.Minute)
			if groups := first.agent.host.Status().Groups; !isMember && !c.RunUntil(func() bool { return len(first.agent.host.Status().Groups) == 0 }, time.Minute) {
				t.Errorf("hasStarted %t: the drained node keeps the replicas %+v", hasStarted, groups)
			}
		}
	}
}
