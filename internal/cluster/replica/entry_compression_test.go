package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

const largeValueBytes = 2 * saturatedSyncBytes

// newClusterAtVersion returns three voters whose disks take syncLatency. Its log keeps all that the tests write.
func newClusterAtVersion(t *testing.T, version clusterversion.Version, syncLatency time.Duration) *testCluster {
	c := newTestCluster(t, 1, 3, 3)
	c.tuning.SegmentBytes, c.tuning.MaxLogBytes, c.tuning.CheckpointInterval = 1<<20, 256<<20, time.Hour
	for _, n := range c.nodes {
		n.Kill()
		n.Disk().SyncLatency = syncLatency
	}
	c.startNodes(c.nodes...)
	for _, n := range c.nodes {
		n.Process().ClusterVersion().Raise(version, version)
	}
	return c
}

// writeLargeValues commits count compressible values, and returns the bytes that the leader's log wrote for the last.
func (c *testCluster) writeLargeValues(count int) (writtenBytes uint64) {
	leader := c.waitForLeader(c.nodes...)
	for machine := leader.machines[testGroup]; count > 0; count-- {
		valueCount, startBytes := len(machine.getValues()), leader.host.log.Stats().WrittenBytes
		machine.group.Propose(leader.getLeadership(), []byte(fmt.Sprint(c.Now())+strings.Repeat(".", largeValueBytes)))
		c.waitUntil("the value is applied", func() bool { return len(machine.getValues()) > valueCount })
		c.acknowledged, writtenBytes = machine.getValues(), leader.host.log.Stats().WrittenBytes-startBytes
	}
	return writtenBytes
}

func TestOnlyASaturatedLogCompressesEntries(t *testing.T) {
	for name, test := range map[string]struct {
		version      clusterversion.Version
		syncLatency  time.Duration
		isCompressed bool
	}{
		"slow disk":       {clusterversion.Version7, 5 * saturatedLatency, true},
		"fast disk":       {clusterversion.Version7, saturatedLatency / 10, false},
		"earlier version": {clusterversion.Version6, 5 * saturatedLatency, false},
	} {
		c := newClusterAtVersion(t, test.version, test.syncLatency)
		if writtenBytes := c.writeLargeValues(20); writtenBytes < largeValueBytes != test.isCompressed {
			t.Errorf("%s: the log wrote %d bytes for a value of %d, expected %+v", name, writtenBytes, largeValueBytes, test)
		}
		if c.RunFor(saturationPeriod); c.writeLargeValues(1) < largeValueBytes {
			t.Errorf("%s: a value is compressed %v after the last large write", name, saturationPeriod)
		}
	}
}

func TestAShortStallDoesNotStartCompression(t *testing.T) {
	c := newClusterAtVersion(t, clusterversion.Version7, saturatedLatency/10)
	c.writeLargeValues(1)
	c.waitForLeader(c.nodes...).StallQueues("wal-write", saturationDelay/3)
	if writtenBytes := c.writeLargeValues(3); writtenBytes < largeValueBytes {
		t.Errorf("the log wrote %d bytes for a value of %d, expected no compression", writtenBytes, largeValueBytes)
	}
}

func TestCompressedEntriesReachAFollowerAndSurviveAPowerLoss(t *testing.T) {
	c := newClusterAtVersion(t, clusterversion.Version7, 5*saturatedLatency)
	c.nodes[2].Kill()
	if writtenBytes := c.writeLargeValues(20); writtenBytes >= largeValueBytes {
		t.Fatalf("the log wrote %d bytes for a value of %d, expected a compressed entry", writtenBytes, largeValueBytes)
	}
	c.cutPower(c.nodes...)
	c.startNodes(c.nodes...)
	c.waitUntilReplicated(c.nodes...)
	if snapshotCount := c.nodes[2].host.Status().SnapshotsInstalled; snapshotCount != 0 {
		t.Errorf("the follower installed %d snapshots, expected only entries", snapshotCount)
	}
}
