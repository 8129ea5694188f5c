package replica

import (
	"fmt"
	"testing"
	"time"
)

// repairInTurn damages each of nodes with reportDamage, and waits until a snapshot has replaced its files.
func (c *testCluster) repairInTurn(reportDamage func(*testNode), nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		reportDamage(n)
		c.waitForSnapshot(n)
	}
}

func (c *testCluster) waitForSnapshot(n *testNode) {
	c.t.Helper()
	c.waitUntil("the replica has installed a snapshot", func() bool { return n.host.Status().SnapshotsInstalled > 0 })
	c.RunFor(2 * time.Second)
}

// The first entry that the intact replica lacks is at each offset of a segment in turn.
func TestRepairKeepsTheLogForAMemberThatIsDown(t *testing.T) {
	for name, reportDamage := range map[string]func(*testNode){"latent": (*testNode).reportLatentDamage, "failed": (*testNode).reportCorruption} {
		for _, restarts := range []bool{false, true} {
			for valueCount := 60; valueCount < 80; valueCount++ {
				t.Run(fmt.Sprintf("%s, restart %t, %d values", name, restarts, valueCount), func(t *testing.T) {
					c := newTestCluster(t, 1, 3, 3)
					damaged, intact := c.nodes[:2], c.nodes[2]
					c.writeValues(valueCount)
					c.RunFor(time.Second)
					intact.Kill()
					c.writeValues(60)
					c.repairInTurn(reportDamage, damaged...)
					if c.writeValues(5); restarts {
						c.damageCheckpoints(damaged...)
						c.startNodes(damaged...)
					} else {
						reportDamage(damaged[0])
						reportDamage(damaged[1])
					}
					c.startNodes(intact)
					if err := c.checkCatchUp(intact); err != nil {
						t.Fatal(err)
					}
					c.RunFor(5 * time.Second)
					c.waitUntilRepaired()
				})
			}
		}
	}
}

func TestRepairKeepsTheLogForAReader(t *testing.T) {
	const valueCount = 100
	c := newTestCluster(t, 1, 3, 3)
	c.RunFor(time.Second)
	n := c.nodes[1]
	afterIndex := n.getStatus().AppliedIndex
	n.host.RetainEntries(1, map[GroupID]uint64{testGroup: afterIndex})
	c.writeAndCheckpoint(valueCount)
	c.repairInTurn((*testNode).reportLatentDamage, n)
	if entryCount, err := c.readEntries(n, afterIndex); err != nil || entryCount != valueCount {
		t.Fatalf("the replica has %d entries with error %v, expected %d", entryCount, err, valueCount)
	}
}

// damageSegmentOfEntry damages each value in the segment of n's log that has the entry at index, and returns the segment's number.
func (c *testCluster) damageSegmentOfEntry(n *testNode, index uint64) uint64 {
	segment := n.host.groupsByID[testGroup].log.getSlot(index).location.Segment
	for offset := int64(0); offset < c.tuning.SegmentBytes; offset += 512 {
		if err := n.Disk().FlipBit(fmt.Sprintf("%s/%s/%012d.wal", testDirectory, logDirectoryName, segment), offset); err != nil {
			c.t.Fatal(err)
		}
	}
	return segment
}

func TestRepairReleasesTheLogUpToAnUnreadableSegment(t *testing.T) {
	const unreadableIndex = 40
	for name, readDamagedSegment := range map[string]func(c *testCluster, n *testNode) uint64{
		"read for a follower": func(c *testCluster, n *testNode) uint64 {
			c.startNodes(c.nodes[3])
			return c.damageSegmentOfEntry(n, unreadableIndex)
		},
		"read for the machine": func(c *testCluster, n *testNode) uint64 {
			n.Kill()
			c.startNodes(n)
			return c.damageSegmentOfEntry(n, unreadableIndex)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 5, 5)
			n := c.nodes[0]
			c.nodes[3].Kill()
			c.nodes[4].Kill()
			c.writeValues(100)
			segment := readDamagedSegment(c, n)
			if c.waitForSnapshot(n); n.host.firstSegment <= segment {
				t.Fatalf("the log starts at segment %d, expected a segment after the unreadable %d", n.host.firstSegment, segment)
			}
			for _, other := range c.nodes {
				other.Kill()
			}
			c.startNodes(c.nodes...)
			c.waitUntilRepaired()
		})
	}
}

func newClusterWithFifthReplicaDown(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 5, 5)
	c.tuning.MaxLogBytes = 64 << 20
	for _, n := range c.nodes {
		n.Kill()
	}
	c.startNodes(c.nodes[:4]...)
	c.writeValues(60)
	return c
}

// restartDamagedAndLagging restarts n with a damaged checkpoint. The entries that it has missed are delayed by entryDelay.
func (c *testCluster) restartDamagedAndLagging(n *testNode, entryDelay time.Duration) {
	c.damageCheckpoints(n)
	c.writeValues(60)
	c.waitForLeader(c.nodes...).StallQueues("raft-entries", entryDelay)
	c.startNodes(n)
}

// checkCatchUpAfterRepairsOfLaggingReplicas repairs four replicas in turn, each while the entries that it lacks are delayed by
// entryDelay. It then damages all four, and returns an error unless the fifth, which was down meanwhile, catches up.
func checkCatchUpAfterRepairsOfLaggingReplicas(t *testing.T, entryDelay time.Duration) error {
	c := newClusterWithFifthReplicaDown(t)
	damaged, intact := c.nodes[:4], c.nodes[4]
	for _, n := range damaged {
		c.restartDamagedAndLagging(n, entryDelay)
		c.waitForSnapshot(n)
	}
	c.damageCheckpoints(damaged...)
	c.startNodes(c.nodes...)
	return c.checkCatchUp(intact)
}

func TestLastLogDoesNotPostponeTheOfferToAFullDisk(t *testing.T) {
	c := newClusterWithFifthReplicaDown(t)
	for _, n := range c.nodes[:3] {
		c.restartDamagedAndLagging(n, logProgressTimeout+time.Second)
		c.waitForSnapshot(n)
	}
	full := c.nodes[3]
	c.tuning.MinFreeDiskBytes = 1 << 62
	c.restartDamagedAndLagging(full, 0)
	c.waitUntil("an offer has deleted the damaged files", func() bool {
		g := full.host.groupsByID[testGroup]
		return g.deletedDirectory == g.getDirectory()
	})
}

func TestRepairOfAReplicaThatLagsKeepsTheLogForAMemberThatIsDown(t *testing.T) {
	if err := checkCatchUpAfterRepairsOfLaggingReplicas(t, time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestRepairsOfStalledReplicasKeepOneLog(t *testing.T) {
	for _, entryDelay := range []time.Duration{logProgressTimeout + time.Second, 2 * uploadTimeout} {
		if err := checkCatchUpAfterRepairsOfLaggingReplicas(t, entryDelay); err != nil {
			t.Errorf("entries delayed by %v: %v", entryDelay, err)
		}
	}
}

func TestRepairProceedsIfTheLogOfTheDamagedReplicaDoesNotAdvance(t *testing.T) {
	c := newTestCluster(t, 1, 5, 5)
	leader, damaged := c.nodes[0], c.nodes[1]
	c.nodes[4].Kill()
	c.damageCheckpoints(damaged)
	c.writeValues(60)
	leader.StallQueues("raft-entries", time.Hour)
	c.startNodes(damaged)
	c.waitForSnapshot(damaged)
}

func TestLeaderKeepsTheLogWhileItPostponesASnapshot(t *testing.T) {
	c := newTestCluster(t, 1, 5, 5)
	c.tuning.MaxLogBytes = 64 << 20
	for _, n := range c.nodes {
		n.Kill()
	}
	c.startNodes(c.nodes...)
	damaged, intact := c.nodes[3], c.nodes[4]
	c.writeValues(10)
	c.damageCheckpoints(damaged)
	c.writeValues(100)
	c.RunFor(time.Second)
	neededIndex := intact.getStatus().AppliedIndex + 1
	intact.Kill()
	c.writeValues(10)
	c.waitForLeader(c.nodes...).StallQueues("raft-entries", logProgressTimeout*3/4)
	c.startNodes(damaged)
	c.waitForSnapshot(damaged)
	if damaged.host.groupsByID[testGroup].log.getSlot(neededIndex) == nil {
		t.Fatalf("the repaired replica lacks entry %d, which the stopped member needs", neededIndex)
	}
}
