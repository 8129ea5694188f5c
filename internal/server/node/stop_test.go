package node_test

import (
	"os"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestStoppingNodeHandsOverItsLeadersAndClients(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 6})
	c.startPayments()
	for _, node := range c.Nodes() {
		_, err := c.WaitUntilHealthy(c.ctx)
		c.check(err)
		c.check(node.Stop())
		log, err := os.ReadFile(node.LogPath)
		c.check(err)
		if _, stopLog, _ := strings.Cut(string(log), "node is stopping"); node == c.Nodes()[0] && !strings.Contains(stopLog, "transferring leadership") {
			t.Errorf("%s transferred no leadership after SIGTERM: %s", node.Name, stopLog)
		}
		c.waitForPayments()
		c.check(node.Restart())
		c.check(node.WaitUntilReady(c.ctx))
	}
	c.checkBalances()
}

// The payments would stop for good if a node were killed before its wiped neighbor votes.
func TestNodeWithEmptyDiskIsReadyOnlyOnceItsReplicasVote(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 6})
	c.startPayments()
	replaced, next := c.Nodes()[2], c.Nodes()[1]
	c.check(replaced.Stop())
	c.check(replaced.Wipe())
	c.check(replaced.Restart())
	c.check(replaced.WaitUntilReady(c.ctx))
	c.check(next.Kill())
	c.checkBalances()
}
