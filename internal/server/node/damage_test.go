package node_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// shortenFile returns a function that replaces a file with all but its last byte, and at most maxBytes. A truncation
// in place would also damage the hard link that a split has given to another shard.
func shortenFile(maxBytes int) func(path string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return errors.Join(os.Remove(path), os.WriteFile(path, content[:min(maxBytes, len(content)-1)], 0o600))
	}
}

// getReplicaID returns the ID of the replica of group on node 1, or 0.
func getReplicaID(group *meridianv1.GroupStatus) uint64 {
	if index := slices.IndexFunc(group.Replicas, func(replica *meridianv1.ReplicaStatus) bool { return replica.Node == 1 }); index >= 0 {
		return group.Replicas[index].ReplicaId
	}
	return 0
}

func TestNodeStartsAndRebuildsOnlyTheReplicaWithADamagedFile(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.startPayments()
	for range 10 {
		c.waitForPayments()
	}
	// A split saves a checkpoint, which writes a table and the history's complete pages.
	c.expectOutput("the new shard is 2", "split", "--to", "2")
	node := c.Nodes()[0]
	for _, test := range []struct {
		pattern     string
		applyDamage func(path string) error
		isRebuilt   bool
	}{
		{"rows/*.sst", shortenFile(math.MaxInt), true}, {"rows/*.sst", os.Remove, true},
		{"rows/MANIFEST-*", os.Remove, true}, {"rows/MANIFEST-*", shortenFile(20), true},
		{"rows/marker.manifest.*", os.Remove, true}, {"rows/marker.format-version.*", os.Remove, true}, {"rows", os.RemoveAll, true},
		{"history/*.segment", shortenFile(100), true},
		{"history/*.segment", os.Remove, true}, {"history", os.RemoveAll, true}, {"rows/OPTIONS-*", shortenFile(math.MaxInt), false},
	} {
		before, err := c.WaitUntilHealthy(c.ctx)
		c.check(err)
		c.check(node.Stop())
		directoryPattern := filepath.Join(node.DataDirectory, "replicas/replicas/*")
		oldDirectories, _ := filepath.Glob(directoryPattern)
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*", test.pattern))
		if len(paths) == 0 {
			t.Fatalf("no file matches %s", test.pattern)
		}
		for _, path := range paths {
			c.check(test.applyDamage(path))
		}
		c.check(node.Restart())
		after, err := c.WaitUntilHealthy(c.ctx)
		c.check(err)
		// Each snapshot has a directory of its own.
		newDirectories, _ := filepath.Glob(directoryPattern)
		newDirectories = slices.DeleteFunc(newDirectories, func(path string) bool { return slices.Contains(oldDirectories, path) })
		if isRebuilt := len(newDirectories) > 0; isRebuilt != test.isRebuilt ||
			slices.ContainsFunc(newDirectories, func(path string) bool { return !strings.HasPrefix(filepath.Base(path), "1-") }) {
			t.Fatalf("%s: new directories %q, expected one of shard 1: %t, and of no other", test.pattern, newDirectories, test.isRebuilt)
		}
		if getReplicaID(after.Shards[0]) != getReplicaID(before.Shards[0]) || getReplicaID(after.Shards[1]) != getReplicaID(before.Shards[1]) ||
			getReplicaID(after.TopologyGroup) != getReplicaID(before.TopologyGroup) {
			t.Fatalf("%s: shards %v became %v, expected the same replica IDs", test.pattern, before.Shards, after.Shards)
		}
	}
	c.checkBalances()
}
