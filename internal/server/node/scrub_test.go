package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestScrubRebuildsAReplicaWithADamagedHistoryPage(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{"--scrub-interval=100ms"}})
	c.startPayments()
	for range 10 {
		c.waitForPayments()
	}
	// A split saves a checkpoint, which writes the history's complete pages.
	c.expectOutput("the new shard is 2", "split", "--to", "2")
	c.waitUntilHealthy()
	node := c.Nodes()[0]
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*/history/*.segment"))
	if len(paths) != 1 {
		t.Fatalf("segments %q, expected one", paths)
	}
	segment, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	c.check(err)
	defer segment.Close()
	_, err = segment.WriteAt([]byte("damage"), 100)
	c.check(err)
	c.waitUntil(func(*meridianv1.ClusterStatus) bool {
		_, err := os.Stat(paths[0])
		return err != nil
	})
	if log, _ := os.ReadFile(node.LogPath); !bytes.Contains(log, []byte("a file is damaged")) {
		t.Fatal("the node's log does not report the damage")
	}
	c.waitUntilHealthy()
	c.checkBalances()
}
