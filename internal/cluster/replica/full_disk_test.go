package replica

import (
	"testing"
	"time"
)

func TestFullDiskWithTheLongestLogDoesNotBlockTheRecoveryOfTheOthers(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := newTestCluster(t, 1, voterCount, voterCount)
		full := c.nodes[0]
		c.Partition(full.ID())
		full.machines[testGroup].group.Propose(full.getLeadership(), []byte("uncommitted value"))
		c.RunFor(50 * time.Millisecond)
		c.cutPower(c.nodes...)
		c.Heal()
		c.tuning.MinFreeDiskBytes = 1 << 62
		c.startNodes(full)
		c.RunFor(time.Second)
		c.tuning.MinFreeDiskBytes = 0
		c.startNodes(c.nodes[1:]...)
		c.waitForLeader(c.nodes[1:]...)
		c.writeValues(3)
		if !full.host.Status().DiskFull || full.getStatus().State != StateFollower {
			t.Fatalf("status %+v, expected a follower with a full disk", full.host.Status())
		}
	}
}
