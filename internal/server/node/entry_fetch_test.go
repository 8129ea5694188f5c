//go:build slow

package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestOnlyIntactReplicaGetsItsEntriesFromAFailedFollower(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{"--scrub-interval=100ms"}})
	c.startPayments()
	writePayments := func() {
		for range 10 {
			c.waitForPayments()
		}
	}
	writePayments()
	// A split saves a checkpoint, which writes the history's complete pages.
	c.expectOutput("the new shard is 2", "split", "--to", "2")
	c.waitUntilHealthy()
	leader, failed, intact := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	findPath := func(node *localcluster.Node, pattern string) string {
		var paths []string
		c.waitUntil(func(*meridianv1.ClusterStatus) bool {
			paths, _ = filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*", pattern))
			return len(paths) == 1
		})
		return paths[0]
	}
	damageHistory := func() string {
		segment, err := os.OpenFile(findPath(leader, "history/*.segment"), os.O_WRONLY, 0)
		c.check(err)
		defer segment.Close()
		_, err = segment.WriteAt([]byte("damage"), 100)
		c.check(err)
		return segment.Name()
	}
	c.check(intact.Kill())
	writePayments()
	// The snapshot that repairs this damage makes the log start after the last entry of intact.
	damagedPath := damageHistory()
	c.waitUntil(func(*meridianv1.ClusterStatus) bool {
		_, err := os.Stat(damagedPath)
		return err != nil
	})
	writePayments()
	c.check(failed.Stop())
	c.check(os.Remove(findPath(failed, "rows/marker.manifest.*")))
	damageHistory()
	c.waitUntil(func(*meridianv1.ClusterStatus) bool {
		log, _ := os.ReadFile(leader.LogPath)
		return bytes.Count(log, []byte("a file is damaged; the replica goes on")) == 2
	})
	c.check(failed.Restart())
	writePayments()
	c.expectInLog(failed, "the replica's state is damaged")
	c.check(intact.Restart())
	_, err := c.WaitUntilSettled(c.ctx)
	c.check(err)
	c.checkBalances()
}
