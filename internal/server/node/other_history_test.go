package node_test

import (
	"os"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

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
