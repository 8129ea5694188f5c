package topology

import (
	"fmt"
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

func TestFormationKeepsTheFirstReplicaThroughRestarts(t *testing.T) {
	for name, restartNodes := range map[string]func(*testCluster){
		"kill": func(c *testCluster) {
			c.nodes[1].Kill()
			c.startNode(1)
		},
		"reboot of all": func(c *testCluster) {
			for id := range uint32(len(c.nodes)) {
				c.rebootNode(id+1, func() {})
			}
		},
		"kill, and reboot of node 2": func(c *testCluster) {
			c.nodes[1].Kill()
			c.rebootNode(2, func() {})
			c.startNode(1)
		},
	} {
		for _, replicaCount := range []int{3, 5} {
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 37 * time.Millisecond {
				t.Run(fmt.Sprintf("%s, %d replicas, after %v", name, replicaCount, delay), func(t *testing.T) {
					c := startFormingCluster(t, replicaCount)
					c.RunFor(delay)
					restartNodes(c)
					c.waitUntilSettled(20 * time.Second)
					if groups := c.nodes[1].agent.host.Status().Groups; groups[len(groups)-1].Replica != replica.InitialID(1) {
						t.Fatalf("node 1 has the replicas %+v, expected the initial one of the topology group", groups)
					}
				})
			}
		}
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

func (c *testCluster) putJoinToken(id uint64, isRevoked bool) {
	c.t.Helper()
	credential := &meridianv1.Credential{Id: id, Name: fmt.Sprint("join-", id), Role: meridianv1.Role_ROLE_JOIN, Revoked: isRevoked}
	if _, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_PutCredential{PutCredential: credential}}); err != nil {
		c.t.Fatal(err)
	}
}

// startClusterWithImage runs an early image of node 1 alone, where it creates tokenCount join tokens and must then change nothing.
// It then starts the other nodes, which have revoked credential 1. With revokesFirst,
// that revocation is the first change after the image, and so has the version of the image's first token.
func startClusterWithImage(t *testing.T, tokenCount uint64, revokesFirst bool) *testCluster {
	c := startUnformedCluster(t, 3)
	c.putJoinToken(1, false)
	c.joinNode(newLocation(1, 3))
	c.RunFor(3 * time.Second)
	first := c.nodes[1]
	image := first.Disk().SaveImage()
	if revokesFirst {
		c.putJoinToken(1, true)
	} else {
		c.putJoinToken(100, false)
	}
	c.joinNode(newLocation(2, 3))
	c.waitUntilSettled(10 * time.Second)
	if !revokesFirst {
		c.putJoinToken(1, true)
	}
	c.RunFor(time.Second)
	c.nodes[2].Kill()
	c.nodes[3].Kill()
	c.rebootNode(1, func() { first.Disk().RestoreImage(image) })
	first.agent.AllowFormation()
	for index := range tokenCount {
		c.putJoinToken(2+index, false)
	}
	version := first.agent.State().Version
	if c.RunFor(2 * testDeadNodeTimeout); first.agent.State().Version != version {
		t.Fatalf("the idle image advanced from version %d to %d", version, first.agent.State().Version)
	}
	c.startNode(2)
	c.startNode(3)
	return c
}

func checkImageLearnsRevocation(t *testing.T, tokenCount uint64, revokesFirst bool) error {
	c := startClusterWithImage(t, tokenCount, revokesFirst)
	first := c.nodes[1]
	if !c.RunUntil(func() bool { return first.agent.State().FindCredential(1).GetRevoked() }, 20*time.Second) {
		return fmt.Errorf("node 1 lacks the revocation at version %d", first.agent.State().Version)
	}
	return nil
}

func TestIdleEarlyImageKeepsItsVersion(t *testing.T) {
	if err := checkImageLearnsRevocation(t, 1, false); err != nil {
		t.Fatal(err)
	}
}

func TestJoinTokensOfAnEarlyImageHideNoRevocation(t *testing.T) {
	if err := checkImageLearnsRevocation(t, 30, false); err != nil {
		t.Fatal(err)
	}
}

func TestJoinTokenOfAnEarlyImageDoesNotHideTheChangeOfItsVersion(t *testing.T) {
	if err := checkImageLearnsRevocation(t, 1, true); err != nil {
		t.Fatal(err)
	}
}

func TestEarlyImageWithALongerLogCatchesUp(t *testing.T) {
	c := startClusterWithImage(t, 100, false)
	c.RunFor(time.Minute)
	if status := c.getStatus(); status.TopologyGroup.FailuresTolerated != 1 {
		t.Fatalf("the topology group tolerates no failure: %v", status.TopologyGroup)
	}
}

func TestJoinCorrectsTheRackOfAMachineAfterARestartOfTheFirstNode(t *testing.T) {
	getLocation := func(index int, rack string) *meridianv1.NodeLocation {
		location := newLocation(index, 3)
		location.Machine, location.Rack = "machine2", rack
		return location
	}
	for _, indexes := range [][]int{{2, 3}, {3, 2}} {
		c := startUnformedCluster(t, 3)
		expectRefusal := func(index int) {
			t.Helper()
			if _, err := c.sendRequest(0, newJoinRequest(getLocation(index, "rack2"), 1)); err == nil || !strings.Contains(err.Error(), "has declared that machine") {
				t.Fatalf("the join at address %d returned %v, expected a refusal of its rack", index, err)
			}
		}
		c.joinNode(newLocation(1, 3))
		c.joinNode(getLocation(2, "rack1"))
		c.joinNode(getLocation(3, "rack1"))
		c.RunFor(3 * time.Second)
		c.nodes[3].Kill()
		c.rebootNode(1, func() {})
		// Node 4 is live.
		expectRefusal(2)
		c.nodes[4].Kill()
		c.RunFor(3 * time.Second)
		// This join replaces no node.
		expectRefusal(4)
		c.rebootNode(1, func() {})
		for _, index := range indexes {
			c.joinNode(getLocation(index, "rack2"))
		}
		c.waitUntilSettled(20 * time.Second)
		for id := uint32(3); id <= 4; id++ {
			if state := c.findAgent().State().FindNode(id).State; state != meridianv1.NodeState_NODE_STATE_REMOVED {
				t.Fatalf("node %d has state %v, expected removed", id, state)
			}
		}
	}
}
