package backup_test

import (
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// The first node's address stands for a load balancer that always leads there.
func TestBackupsReachNodesThatAdvertiseOneAddress(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 3}), t.TempDir()
	c.mintMoney(1, 77)
	for _, node := range c.Nodes()[1:] {
		requireNoError(t, node.Stop())
		node.SetArguments("--advertise", c.Addresses()[0])
		requireNoError(t, node.Restart())
	}
	_, err := c.WaitUntil(c.ctx, func(status *meridianv1.ClusterStatus) bool {
		return status.Settled && slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.HasPrefix(warning, "3 nodes, the first") })
	})
	requireNoError(t, err)
	c.takeBackup()
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	follower.stop()
	restoreLocation(t, location).assertBalance(1, 77)
}
