package replica

import (
	"testing"
	"time"
)

// The times are simulated, and so the same in every run.
func TestSlowFollowerDelaysNoCommit(t *testing.T) {
	const writeCount, period = 2000, 114 * time.Millisecond
	measureLongestWrite := func(slowDown func(*testCluster, *testNode)) (longest time.Duration) {
		c := newTestCluster(t, 1, 3, 3)
		slowDown(c, c.nodes[c.waitForLeader(c.nodes...).ID()%3])
		for range writeCount {
			startTime := c.Now()
			c.writeValues(1)
			longest = max(longest, c.Now()-startTime)
		}
		return longest
	}
	healthy := measureLongestWrite(func(*testCluster, *testNode) {})
	for name, slowDown := range map[string]func(*testCluster, *testNode){
		"pauses": func(c *testCluster, n *testNode) {
			for start := time.Duration(0); start < time.Minute; start += period {
				c.Schedule(start, n.Pause)
				c.Schedule(start+80*time.Millisecond, n.Resume)
			}
		},
		"slow disk":     func(_ *testCluster, n *testNode) { n.Disk().SyncLatency = 200 * time.Millisecond },
		"stalled apply": func(_ *testCluster, n *testNode) { n.StallQueues("apply", time.Minute) },
	} {
		if longest := measureLongestWrite(slowDown); longest > 2*healthy {
			t.Errorf("%s: the longest write took %v, expected at most twice %v", name, longest, healthy)
		}
	}
}
