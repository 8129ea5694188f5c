package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestNodeStartsAndRebuildsAReplicaWithAnUnreadableFile(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.startPayments()
	c.waitForPayments()
	node := c.Nodes()[0]
	c.check(node.Stop())
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*/rows/MANIFEST-*"))
	if len(paths) == 0 {
		t.Fatal("shard 1 has no manifest")
	}
	for _, path := range paths {
		// A read of the unmapped address 0 fails with EIO.
		c.check(errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
	}
	c.check(node.Restart())
	_, err := c.WaitUntilHealthy(c.ctx)
	c.check(err)
	directories, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*/rows"))
	if len(directories) == 0 || len(directories) == 1 && directories[0] == filepath.Dir(paths[0]) {
		t.Fatalf("directories %q, expected that of a snapshot", directories)
	}
	c.checkBalances()
}
