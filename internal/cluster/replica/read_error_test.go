package replica

import (
	"fmt"
	"slices"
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

func (n *testNode) reportLatentReadError() {
	n.machines[testGroup].group.ReportLatentDamage(fmt.Errorf("read segment: %w: %w", syscall.EIO, platform.ErrCorrupt))
}

func (c *testCluster) waitUntilUndamaged() {
	c.t.Helper()
	c.RunFor(time.Second)
	c.waitUntil("no replica is damaged", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.getStatus().IsDamaged })
	})
	c.waitUntilRepaired()
}

func TestLatentReadErrorOnAllReplicasEndsOnceTheFilesAreReadable(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		c := newTestCluster(t, 1, voterCount, voterCount)
		c.writeValues(20)
		for _, n := range c.nodes {
			n.machines[testGroup].exportError = syscall.EIO
			n.reportLatentReadError()
		}
		c.RunFor(2 * reopenInterval)
		c.writeValues(1)
		for _, n := range c.nodes {
			if !n.getStatus().IsDamaged {
				t.Fatalf("node %d of %d is undamaged, although its files are unreadable", n.ID(), voterCount)
			}
			n.machines[testGroup].exportError = nil
		}
		c.waitUntilUndamaged()
	}
}

func TestFollowersWithLatentReadErrorRepairADamagedLeader(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(20)
	leader := c.waitForLeader(c.nodes...)
	leader.reportLatentDamage()
	for _, n := range c.nodes {
		n.reportLatentReadError()
	}
	c.waitUntilUndamaged()
	c.waitUntilRebuilt(leader)
}

func TestDamageAfterALatentReadErrorRemains(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.writeValues(20)
	c.nodes[0].reportLatentReadError()
	c.nodes[0].reportLatentDamage()
	c.nodes[0].reportLatentReadError()
	if c.RunFor(4 * reopenInterval); !c.nodes[0].getStatus().IsDamaged {
		t.Fatal("the replica is undamaged, although it has a wrong checksum")
	}
}

func TestReadErrorOfAnExportHasTheLeaderRebuilt(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(20)
	leader := c.waitForLeader(c.nodes...)
	leader.machines[testGroup].exportError = fmt.Errorf("verify export: %w", syscall.EIO)
	c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader })].reportLatentDamage()
	c.waitUntilRebuilt(leader)
	c.waitUntilUndamaged()
}

// The leader's export hangs. Under a damaged leader, the files of the failed replica may be the last intact ones.
func TestReplicaWithAReadErrorLimitsItsLogOnlyUnderAnUndamagedLeader(t *testing.T) {
	for name, test := range map[string]struct {
		isLeaderDamaged, isDiskFull bool
		writtenLogCount             int64
	}{"long log": {false, false, 8}, "full disk": {false, true, 2}, "damaged leader": {true, true, 8}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			leader, failed := c.nodes[0], c.nodes[1]
			if leader.StallQueues("snapshot-send", time.Hour); test.isLeaderDamaged {
				leader.reportLatentDamage()
				c.nodes[2].reportLatentDamage()
			}
			g := failed.host.groupsByID[testGroup]
			failed.reportReadError()
			if test.isLeaderDamaged {
				failed.host.options.OpenMachine = func(GroupID, string, []byte, Group) (Machine, Checkpoint, error) {
					return nil, Checkpoint{}, fmt.Errorf("read table: %w: %w", syscall.EIO, platform.ErrCorrupt)
				}
			}
			checkpointIndex := g.checkpointIndex
			c.writeLogBytes(testGroup, test.writtenLogCount*c.tuning.MaxLogBytes)
			if test.isDiskFull {
				if g.checkpointIndex != checkpointIndex {
					t.Fatalf("checkpoint index %d before the disk is full, expected %d", g.checkpointIndex, checkpointIndex)
				}
				failed.isWaitingForSpace = true
				c.RunFor(fullDiskRetentionTimeout + time.Second)
			}
			logBytes := failed.host.Status().LogBytes
			if isReleased := logBytes < test.writtenLogCount*c.tuning.MaxLogBytes*5/8; isReleased == test.isLeaderDamaged || !failed.getStatus().IsDamaged {
				t.Fatalf("status %+v with a log of %d bytes, expected a damaged replica that keeps its whole log only under a damaged leader", failed.getStatus(), logBytes)
			}
		})
	}
}
