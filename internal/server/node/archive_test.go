package node_test

import (
	"os"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestImageOfTheFirstNodeWritesNothingIntoAMountPoint(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{"--archive=" + t.TempDir()}})
	first, mountPoint := c.Nodes()[0], t.TempDir()
	c.resetToInit(first)
	first.SetArguments("--archive=" + mountPoint)
	c.check(first.Restart())
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		if entries, err := os.ReadDir(mountPoint); err != nil || len(entries) > 0 {
			t.Fatalf("the mount point has the entries %v and error %v, expected none", entries, err)
		}
		return strings.Contains(strings.Join(status.Warnings, "\n"), "mount its share")
	})
}
