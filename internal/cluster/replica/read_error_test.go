package replica

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func (n *testNode) reportReadError() {
	n.machines[testGroup].group.ReportCorruption(fmt.Errorf("read table: %w: %w", syscall.EIO, platform.ErrCorrupt))
}

func TestTransientReadErrorOnAllReplicasLosesNothing(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		c := newTestCluster(t, 1, voterCount, voterCount)
		c.writeValues(300)
		for _, n := range c.nodes {
			n.reportReadError()
		}
		c.RunFor(time.Millisecond)
		c.waitUntilRepaired()
	}
}

// The followers have the only intact files, and the leader commits more than a log normally retains.
func TestFollowersWithTransientReadErrorRepairADamagedLeader(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(20)
	leader := c.waitForLeader(c.nodes...)
	leader.machines[testGroup].exportError = platform.ErrCorrupt
	for _, n := range c.nodes {
		if n != leader {
			n.reportReadError()
		}
	}
	c.writeValues(1500)
	c.waitUntilRebuilt(leader)
	c.waitUntilRepaired()
}
