package node_test

import (
	"os"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// Node 3 has missed the rotation, as an old disk has, and knows no seed. Only a peer that it refuses can tell it of the present topology.
func TestNodeWithoutSeedsGetsTheTopologyDuringARotation(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	stale := c.Nodes()[2]
	status := c.waitForStatus(stale.ClientAddress, (*meridianv1.ClusterStatus).GetAvailable)
	record := status.Nodes[slices.IndexFunc(status.Nodes, func(node *meridianv1.NodeStatus) bool { return c.FindNode(status, node.Id) == stale })]
	c.check(stale.Stop())
	image := t.TempDir()
	c.check(os.CopyFS(image, os.DirFS(stale.DataDirectory)))
	c.check(stale.Restart())
	c.waitUntilHealthy()
	c.expectOutput("", "authority", "rotate")
	c.check(stale.Kill())
	// The position file stays. After a reboot the node would ask the nodes of its topology for their keys.
	c.check(os.RemoveAll(stale.DataDirectory))
	c.check(os.CopyFS(stale.DataDirectory, os.DirFS(image)))
	t.Cleanup(func() { c.check(stale.DeletePosition()) })
	c.startProcess("node", "--data-dir", stale.DataDirectory, "--listen", stale.ClientAddress, "--peer-listen", record.Location.PeerAddress)
	c.waitForStatus(c.Nodes()[0].ClientAddress, func(status *meridianv1.ClusterStatus) bool { return status.FailuresTolerated == 1 })
}

// Images of the first three nodes admit a node, which gets the ID 4 of one that the present history has admitted.
func TestNodeThatAnObsoleteHistoryHasAdmittedEndsInPlaceOfThePresentOne(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	imaged, images := c.Nodes(), []string{}
	for _, node := range imaged {
		c.check(node.Stop())
		images = append(images, t.TempDir())
		c.check(os.CopyFS(images[len(images)-1], os.DirFS(node.DataDirectory)))
	}
	hasFourthNode := func(node *localcluster.Node) func(*meridianv1.ClusterStatus) bool {
		return func(status *meridianv1.ClusterStatus) bool {
			return slices.ContainsFunc(status.Nodes, func(listed *meridianv1.NodeStatus) bool {
				return listed.Id == 4 && listed.Live && listed.Location.GetClientAddress() == node.ClientAddress
			})
		}
	}
	admitNode := func() *localcluster.Node {
		for _, node := range imaged {
			c.check(node.Restart())
		}
		c.waitUntilHealthy()
		added, err := c.AddNode("added")
		c.check(err)
		for _, node := range imaged {
			c.waitForStatus(node.ClientAddress, hasFourthNode(added))
		}
		return added
	}
	present := admitNode()
	c.check(present.Kill())
	for index, node := range imaged {
		c.check(node.Kill())
		c.check(node.Wipe())
		c.check(os.CopyFS(node.DataDirectory, os.DirFS(images[index])))
	}
	obsolete := admitNode()

	c.check(present.Restart())
	for ; obsolete.PID() != 0; time.Sleep(10 * time.Millisecond) {
		if c.check(c.ctx.Err()); present.PID() == 0 {
			t.Fatal("the node of the present history has exited")
		}
	}
	obsolete.AcknowledgeExit()
	c.expectInLog(obsolete, "node 4 has joined an obsolete history")
	c.waitForStatus(imaged[0].ClientAddress, hasFourthNode(present))
}
