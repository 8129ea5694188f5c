package topology

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// startFormerVoters moves all groups from nodes 1 to 3 to nodes 4 to 6, stops all nodes, and starts the first three from earlier images.
// The images know the first imageNodeCount nodes.
func startFormerVoters(t *testing.T, imageNodeCount int) *testCluster {
	c := startTestCluster(t, 3, 1, 3)
	c.joinNodes(3, imageNodeCount)
	images := c.saveImages()
	c.joinNodes(imageNodeCount, 6)
	c.replaceVoters(images)
	return c
}

// joinNodes adds the nodes with the IDs after previousID, up to lastID.
func (c *testCluster) joinNodes(previousID, lastID int) {
	for index := previousID; index < lastID; index++ {
		c.joinNode(newLocation(index, 3))
	}
}

func (c *testCluster) killPresentVoters() {
	for id := uint32(4); id <= 6; id++ {
		c.nodes[id].Kill()
	}
}

// saveImages returns images of the disks of nodes 1 to 3.
func (c *testCluster) saveImages() (images []environment.Image) {
	c.RunFor(2 * time.Second)
	for id := uint32(1); id <= 3; id++ {
		images = append(images, c.nodes[id].Disk().SaveImage())
	}
	return images
}

// replaceVoters drains nodes 1 to 3, stops the others, and starts the first three from images.
func (c *testCluster) replaceVoters(images []environment.Image) {
	for id := uint32(1); id <= 3; id++ {
		c.emptyNode(id, meridianv1.NodeState_NODE_STATE_DRAINING)
	}
	c.killPresentVoters()
	for index, image := range images {
		node := c.nodes[uint32(index+1)]
		node.PowerOff()
		node.Disk().RestoreImage(image)
		node.positions = &replica.MemoryPositionStore{}
		c.startNode(uint32(index + 1))
	}
	c.RunFor(10 * time.Second)
}

func (c *testCluster) startPresentVoters() {
	for id := uint32(4); id <= 6; id++ {
		c.startNode(id)
	}
}

func hasWarning(status *meridianv1.ClusterStatus, text string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func TestFormerVotersWaitForTheOtherNodesOfTheirImages(t *testing.T) {
	c := startFormerVoters(t, 6)
	if status := c.getStatus(); status.Available || !hasWarning(status, "waits for nodes [4 5 6]") {
		t.Fatalf("status %v, expected an unavailable cluster that waits for nodes 4 to 6", status)
	}
	c.startPresentVoters()
	c.waitForLoads(30*time.Second, []uint32{0, 0, 0, 1, 1, 1}, nil)
	c.waitUntilSettled(30 * time.Second)
}

func TestLimitOldDisksThatKnowNoPresentVoterRunAnObsoleteHistory(t *testing.T) {
	var violation error
	if status := startFormerVoters(t, 3).getStatus(); status.Available {
		violation = errors.New("the images of the former voters are an available cluster")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestObsoleteHistoryEndsWhenUnknownNodesStart(t *testing.T) {
	c := startFormerVoters(t, 3)
	if status := c.getStatus(); !status.Available {
		t.Fatalf("status %v, expected the images to run as a whole cluster", status)
	}
	c.startPresentVoters()
	c.RunFor(5 * time.Second)
	for id := uint32(1); id <= 3; id++ {
		if groups := c.nodes[id].agent.host.Status().Groups; len(groups) > 0 {
			t.Errorf("node %d has the replicas %+v, expected none", id, groups)
		}
	}
	if status := c.waitUntilSettled(30 * time.Second); !hasWarning(status, "ran an obsolete history of groups [1 65536]") {
		t.Errorf("warnings %q, expected one of the obsolete history", status.Warnings)
	}
}

// The obsolete topology has the higher version, or one that the present topology has too. After a power loss, both have a branch.
func TestPresentTopologyReplacesAnObsoleteOne(t *testing.T) {
	for scenario := range 4 {
		c, isAhead := startFormerVoters(t, 3), scenario%2 == 1
		if hasPowerLoss := scenario >= 2; hasPowerLoss {
			c.cutPower(4, 5, 6)
		}
		for id := uint64(100); id == 100 || isAhead && c.findAgent().State().Version <= c.nodes[6].agent.State().Version; id++ {
			_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: id, Role: meridianv1.Role_ROLE_READER}))
			c.check(err)
		}
		c.startPresentVoters()
		c.RunFor(5 * time.Second)
		c.revokeCredential()
		c.waitForRevocation(1, time.Second)
		c.waitForLoads(30*time.Second, []uint32{0, 0, 0, 1, 1, 1}, nil)
		c.RunFor(2 * time.Second)
		expected := c.nodes[6].agent.State()
		if expected.FindCredential(100) != nil {
			t.Errorf("scenario %d: node 6 has credential 100 of the obsolete topology", scenario)
		}
		for id := uint32(1); id <= 6; id++ {
			node := c.nodes[id]
			if groups := node.agent.host.Status().ObsoleteGroups; (len(groups) == 2) != (id <= 3) {
				t.Errorf("scenario %d: node %d has the obsolete groups %v, expected both on nodes 1 to 3 only", scenario, id, groups)
			}
			cached, _ := ReadCache(node.Disk().Files(), "/topology", node.initial, node.agent.options.Logger)
			if !cached.EqualVT(expected.Topology) {
				t.Errorf("scenario %d: node %d has cached %v, expected %v", scenario, id, cached, expected)
			}
		}
	}
}

// The images have nodes 4 to 6 as dead. Those return and take over all groups.
func TestFormerVotersWaitForNodesThatTheirImagesHaveAsDead(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	c.joinNodes(3, 6)
	c.killPresentVoters()
	c.RunFor(3 * testDeadNodeTimeout)
	c.waitForLoads(30*time.Second, []uint32{1, 1, 1, 0, 0, 0}, nil)
	images := c.saveImages()
	c.startPresentVoters()
	c.replaceVoters(images)
	if status := c.getStatus(); status.Available || !hasWarning(status, "waits for nodes [4 5 6]") {
		t.Fatalf("status %v, expected an unavailable cluster that waits for nodes 4 to 6", status)
	}
	c.startPresentVoters()
	c.waitForLoads(30*time.Second, []uint32{0, 0, 0, 1, 1, 1}, nil)
}

// A shard asks only some nodes of this cluster. It recovers through the topology group, whose disks are the only ones that two dead nodes
// leave to an operator.
func TestLargeClusterRecoversFromAPowerLoss(t *testing.T) {
	const nodeCount = maxShardWitnessCount + 4
	for _, deadCount := range []int{1, 2} {
		c := startTestCluster(t, nodeCount, 4, 3)
		c.RunFor(2 * time.Second)
		state, expectedDeadCount := c.findAgent().State(), deadCount
		for id := uint32(1); id <= nodeCount; id++ {
			c.nodes[id].PowerOff()
			c.nodes[id].positions = &replica.MemoryPositionStore{}
		}
		for id := uint32(1); id <= nodeCount; id++ {
			if deadCount > 0 && !state.hasReplicas(id) {
				deadCount--
			} else {
				c.startNode(id)
			}
		}
		c.RunFor(5 * time.Second)
		if status := c.getStatus(); status.Available != (expectedDeadCount == 1) {
			t.Fatalf("%d dead nodes: available %t, expected that only with one", expectedDeadCount, status.Available)
		}
		for _, id := range state.FindGroup(topologyGroupID).Placement {
			c.nodes[id].agent.host.ConfirmDisk()
		}
		c.waitUntil(5*time.Second, func(status *meridianv1.ClusterStatus) bool { return status.Available })
	}
}

// The present history has given the same ID to another node.
func TestNodeThatJoinedAnObsoleteHistoryStops(t *testing.T) {
	c := startFormerVoters(t, 3)
	response, err := c.sendRequest(0, newJoinRequest(newLocation(9, 3), 9))
	c.check(err)
	original := c.nodes[response.CreatedId]
	var exitError error
	c.nodes[response.CreatedId] = &testNode{Node: original.Node, location: newLocation(9, 3), initial: c.findAgent().State(), positions: &replica.MemoryPositionStore{}}
	original.Disk().Wipe()
	original.OnExit = func(err error) { exitError = err }
	c.startNode(response.CreatedId)
	c.RunFor(2 * time.Second)
	c.startNode(5)
	c.startNode(6)
	if c.RunFor(10 * time.Second); exitError == nil || !strings.Contains(exitError.Error(), "node 4 has joined an obsolete history") {
		t.Errorf("node 4 exited with %v, expected an error about its history", exitError)
	}
}
