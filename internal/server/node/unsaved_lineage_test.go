package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestNodeThatCannotRecordAPeersLineageExits(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	rebooted, peers := c.Nodes()[0], c.Nodes()[1:]
	for _, peer := range peers {
		// No write can replace a directory.
		path := filepath.Join(peer.DataDirectory, "lineages")
		c.check(os.Remove(path))
		c.check(os.Mkdir(path, 0o700))
	}
	c.check(rebooted.Kill())
	c.check(rebooted.DeletePosition())
	c.check(rebooted.Restart())
	for _, peer := range peers {
		c.waitForExit(peer)
		c.expectInLog(peer, "record the lineages")
	}
	for _, peer := range peers {
		c.check(os.Remove(filepath.Join(peer.DataDirectory, "lineages")))
		c.check(peer.Restart())
	}
	c.waitUntilHealthy()
	c.startPayments()
	c.checkBalances()
}
