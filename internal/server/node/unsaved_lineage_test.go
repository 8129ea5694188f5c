package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func (c *testCluster) countInLog(node *localcluster.Node, text string) int {
	log, err := os.ReadFile(node.LogPath)
	c.check(err)
	return bytes.Count(log, []byte(text))
}

// To its peers, a rebooted node is the same as a copy that takes over.
func TestNewLineageRecoversOnlyOnceItsPeersHaveSavedIt(t *testing.T) {
	const recoveryMessage, observationTime = "msg=recovered", 3 * time.Second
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
	recoveryCount := c.countInLog(rebooted, recoveryMessage)
	c.check(rebooted.Restart())
	for _, peer := range peers {
		c.waitForExit(peer)
		c.expectInLog(peer, "record the lineages")
	}
	if time.Sleep(observationTime); c.countInLog(rebooted, recoveryMessage) > recoveryCount {
		t.Fatal("a replica has recovered, although no peer has saved its node's lineage")
	}
	for _, peer := range peers {
		c.check(os.Remove(filepath.Join(peer.DataDirectory, "lineages")))
		c.check(peer.Restart())
	}
	for ; c.countInLog(rebooted, recoveryMessage) == recoveryCount; time.Sleep(10 * time.Millisecond) {
		c.check(c.ctx.Err())
	}
	c.waitUntilHealthy()
	c.startPayments()
	c.checkBalances()
}
