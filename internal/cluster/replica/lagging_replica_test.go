package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyIntactMachineCatchesUpFromTheLogOfAFormerFollower(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(5)
	c.RunFor(time.Second)
	// The entries that node 3 misses stay within this limit.
	c.tuning.MaxLogBytes = 2 << 20
	for _, n := range c.nodes {
		n.Kill()
	}
	c.startNodes(c.nodes[:2]...)
	c.writeValues(300)
	c.RunFor(time.Second)
	// Each of the two is a follower for a while.
	for _, n := range c.nodes[:2] {
		n.Kill()
		c.RunFor(2 * time.Second)
		c.startNodes(n)
		c.writeValues(5)
	}
	for _, n := range c.nodes[:2] {
		n.Kill()
		c.flipCheckpointBit(n)
	}
	c.startNodes(c.nodes...)
	c.waitUntilRepaired()
}

// The first entry that the intact replica lacks is at each offset of a segment in turn.
func TestOnlyIntactMachineCatchesUpFromTheFirstRetainedEntry(t *testing.T) {
	for valueCount := 60; valueCount < 80; valueCount++ {
		t.Run(fmt.Sprint(valueCount), func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			c.tuning.MaxLogBytes = 4 << 20
			for _, n := range c.nodes {
				n.Kill()
			}
			c.startNodes(c.nodes...)
			c.writeValues(valueCount)
			c.RunFor(time.Second)
			c.nodes[2].Kill()
			c.writeValues(60)
			c.damageCheckpoints(c.nodes[:2]...)
			c.startNodes(c.nodes...)
			c.waitUntilRepaired()
		})
	}
}

func TestReplayKeepsTheFirstEntryOfAGroup(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	n := c.nodes[0]
	n.machines[testGroup].group.RequestCheckpoint()
	c.RunFor(time.Second)
	n.Kill()
	c.startNodes(n)
	c.waitUntilReplicated(c.nodes...)
	if g := n.host.groupsByID[testGroup]; g.log.base != (entryID{initialTerm, g.initial.index}) {
		t.Fatalf("the log starts after %+v, expected the initial index %d", g.log.base, g.initial.index)
	}
}

// damageCheckpoints kills nodes after a checkpoint and the release of their logs, and damages that checkpoint.
func (c *testCluster) damageCheckpoints(nodes ...*testNode) {
	for _, n := range nodes {
		n.machines[testGroup].group.RequestCheckpoint()
	}
	c.RunFor(time.Second)
	for _, n := range nodes {
		n.Kill()
		c.flipCheckpointBit(n)
	}
}
