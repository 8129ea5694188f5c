package topology

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// startUnformedCluster returns a new cluster of which only node 1 runs.
func startUnformedCluster(t *testing.T, replicaCount int) *testCluster {
	c := &testCluster{Environment: environment.New(1), t: t, nodes: map[uint32]*testNode{}}
	settings := &meridianv1.ClusterSettings{ReplicaCount: uint32(replicaCount), InitialNodeCount: uint32(replicaCount), InitialShardCount: 1}
	initial, err := NewInitialState(settings, []*meridianv1.NodeLocation{nil}, nil)
	if err != nil {
		t.Fatal(err)
	}
	c.addNode(1, newLocation(0, replicaCount), initial)
	return c
}

// startFormingCluster returns a cluster whose last node has just joined.
func startFormingCluster(t *testing.T, replicaCount int) *testCluster {
	c := startUnformedCluster(t, replicaCount)
	for index := 1; index < replicaCount; index++ {
		c.joinNode(newLocation(index, replicaCount))
	}
	return c
}

// Node 1 is the whole cluster at first. Its loss may end the cluster only as long as that has no shard.
func TestNewClusterReplacesADiskThatIsLostAtAnyTime(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for lost := uint32(1); lost <= 3; lost++ {
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 50 * time.Millisecond {
				c := startFormingCluster(t, replicaCount)
				if c.RunFor(delay); lost == 1 {
					c.RunUntil(func() bool { return len(c.nodes[1].agent.State().Groups[0].Placement) > 0 }, time.Minute)
				}
				c.cutPower(lost)
				c.RunFor(3 * time.Second)
				response, err := c.sendRequest(0, newJoinRequest(c.nodes[lost].location, 1))
				if err != nil {
					t.Fatalf("%d replicas, node %d lost after %v: %v", replicaCount, lost, delay, err)
				}
				c.addNode(response.CreatedId, c.nodes[lost].location, c.findAgent().State())
				c.waitUntilSettled(20 * time.Second)
			}
		}
	}
}

// rebootNode restarts the node as one whose disk may be an image.
func (c *testCluster) rebootNode(id uint32, changeDisk func()) {
	node := c.nodes[id]
	node.PowerOff()
	changeDisk()
	node.positions, node.awaitsFormation = &replica.MemoryPositionStore{}, true
	c.startNode(id)
}

func TestEarlyImagesOfTwoNodesDoNotLeadWithoutARequest(t *testing.T) {
	c := startUnformedCluster(t, 3)
	c.joinNode(newLocation(1, 3))
	c.RunFor(3 * time.Second)
	first, second := c.nodes[1].Disk(), c.nodes[2].Disk()
	firstImage, secondImage := first.SaveImage(), second.SaveImage()
	c.joinNode(newLocation(2, 3))
	c.waitUntilSettled(10 * time.Second)
	c.nodes[3].Kill()
	c.rebootNode(1, func() { first.RestoreImage(firstImage) })
	c.rebootNode(2, func() { second.RestoreImage(secondImage) })
	if c.RunUntil(func() bool { return c.nodes[1].agent.controller != nil }, 20*time.Second) {
		t.Fatal("the image of node 1 leads the topology group alone")
	}
}

func TestFormationContinuesAfterARebootOfTheFirstNode(t *testing.T) {
	c := startUnformedCluster(t, 3)
	c.joinNode(newLocation(1, 3))
	c.rebootNode(1, func() {})
	c.joinNode(newLocation(2, 3))
	c.waitUntilSettled(20 * time.Second)
	for delay := time.Duration(0); delay < time.Second; delay += 50 * time.Millisecond {
		c := startFormingCluster(t, 3)
		c.RunFor(delay)
		c.rebootNode(1, func() {})
		c.waitUntilSettled(20 * time.Second)
	}
}
