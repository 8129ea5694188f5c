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
	var images []environment.Image
	for index := 3; index <= 6; index++ {
		if index == imageNodeCount {
			c.RunFor(2 * time.Second)
			for id := uint32(1); id <= 3; id++ {
				images = append(images, c.nodes[id].Disk().SaveImage())
			}
		}
		if index < 6 {
			c.joinNode(newLocation(index, 3))
		}
	}
	for id := uint32(1); id <= 3; id++ {
		c.emptyNode(id, meridianv1.NodeState_NODE_STATE_DRAINING)
	}
	for id := uint32(4); id <= 6; id++ {
		c.nodes[id].Kill()
	}
	for index, image := range images {
		node := c.nodes[uint32(index+1)]
		node.PowerOff()
		node.Disk().RestoreImage(image)
		node.positions = &replica.MemoryPositionStore{}
		c.startNode(uint32(index + 1))
	}
	c.RunFor(10 * time.Second)
	return c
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

// Versions of the topology do not name their history, so the nodes merge the changes of both.
func TestKnownIssueObsoleteTopologyStaysInTheCaches(t *testing.T) {
	c := startFormerVoters(t, 3)
	for id := uint64(1); c.findAgent().State().Version <= c.nodes[6].agent.State().Version; id++ {
		_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: id, Role: meridianv1.Role_ROLE_READER}))
		c.check(err)
	}
	c.startPresentVoters()
	c.RunFor(30 * time.Second)
	var violation error
	if len(c.nodes[1].agent.State().Credentials) > 0 {
		violation = errors.New("node 1 has the credentials of the obsolete topology, 30 s after the present voters have started")
	}
	for id := uint32(1); id <= 6; id++ {
		if groups := c.nodes[id].agent.host.Status().ObsoleteGroups; (len(groups) == 2) != (id <= 3) {
			t.Errorf("node %d has the obsolete groups %v, expected both on nodes 1 to 3 only", id, groups)
		}
		// This is the documented workaround.
		c.nodes[id].Kill()
		c.check(c.nodes[id].Disk().Files().Remove("/topology"))
	}
	for id := uint32(1); id <= 6; id++ {
		c.startNode(id)
	}
	c.waitForLoads(30*time.Second, []uint32{0, 0, 0, 1, 1, 1}, nil)
	c.revokeCredential()
	c.waitForRevocation(1, time.Second)
	knownissue.ExpectFailure(t, violation)
}
