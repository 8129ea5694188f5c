package replica

import (
	"testing"
	"time"
)

func TestOnlyIntactMachineCatchesUpFromTheLogOfAFormerFollower(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(5)
	c.RunFor(time.Second)
	c.nodes[2].Kill()
	c.writeValues(100) // Their log is within MaxLogBytes.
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
