package replica

import (
	"testing"
	"time"
)

func TestUnansweredProbeIsNotRepeatedWithItsEntries(t *testing.T) {
	const missedValueCount, valueBytes = 100, 1000
	c := newTestCluster(t, 1, 3, 3)
	leader, follower := c.nodes[0], c.nodes[2]
	c.BlockLink(leader.ID(), follower.ID())
	c.writeValues(missedValueCount)
	// The follower answers about 40 heartbeats before it acknowledges the probe.
	follower.Disk().SyncLatency = time.Second
	leader.sentBytes = 0
	catchUp := leader.installCatchUpCounter()
	c.Heal()
	c.RunFor(time.Second)
	sentBytes := leader.sentBytes + catchUp.sentBytes
	if copyCount := sentBytes / (missedValueCount * valueBytes); copyCount != 1 {
		t.Fatalf("the leader sent %d bytes, or %d copies of the missed entries, expected 1", sentBytes, copyCount)
	}
	follower.Disk().SyncLatency = time.Millisecond
	c.waitUntilReplicated(c.nodes...)
}
