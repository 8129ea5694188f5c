package topology

import (
	"strings"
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

func TestEarlyImageAcceptsNoChangeBeforeAJoin(t *testing.T) {
	putCredential := func(c *testCluster, node uint32, credential *meridianv1.Credential) (err error) {
		isAnswered := false
		request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_PutCredential{PutCredential: credential}}
		c.nodes[node].agent.SendRequest(0, request, 5*time.Second, func(_ *meridianv1.TopologyResponse, result error) { isAnswered, err = true, result })
		c.RunUntil(func() bool { return isAnswered }, time.Minute)
		return err
	}
	for name, runAfterToken := range map[string]func(*testCluster){
		"token only": func(*testCluster) {},
		"restart": func(c *testCluster) {
			c.nodes[1].Kill()
			c.startNode(1)
		},
		"refused join": func(c *testCluster) {
			if _, err := c.sendRequest(0, newJoinRequest(newLocation(2, 3), 0)); err == nil {
				c.t.Fatal("a join with join_key 0 succeeded")
			}
		},
		"repeated join": func(c *testCluster) {
			record := c.nodes[1].agent.State().FindNode(2)
			if _, err := c.sendRequest(0, newJoinRequest(record.Location, record.JoinKey)); err != nil {
				c.t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUnformedCluster(t, 3)
			c.joinNode(newLocation(1, 3))
			// The join is in the log, but not yet in the cache file.
			c.rebootNode(1, func() {})
			c.nodes[1].agent.AllowFormation()
			if err := putCredential(c, 1, &meridianv1.Credential{Id: 1, Role: meridianv1.Role_ROLE_JOIN}); err != nil {
				t.Fatal(err)
			}
			runAfterToken(c)
			revoked := &meridianv1.Credential{Id: 1, Role: meridianv1.Role_ROLE_JOIN, Revoked: true}
			for node := uint32(1); node <= 2; node++ {
				if err := putCredential(c, node, revoked); err == nil || !strings.Contains(err.Error(), "changes nothing until") {
					t.Fatalf("the revocation through node %d returned %v, expected a refusal", node, err)
				}
			}
			// The new node is in the rack of node 1, which so remains the only voter.
			c.joinNode(newLocation(3, 3))
			if err := putCredential(c, 2, revoked); err != nil {
				t.Fatalf("the revocation after a join returned %v", err)
			}
		})
	}
}
