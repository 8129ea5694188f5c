package replica

import (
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
