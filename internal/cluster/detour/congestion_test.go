package detour_test

import (
	"testing"
	"time"
)

// congestLink lets the queue of link grow to a delay of 2 s, while it delivers at half the rate at which it is filled.
func (c *testCluster) congestLink(link nodePair) {
	startTime := c.Now()
	c.getDelay = func(pair nodePair) time.Duration {
		if pair != link {
			return 0
		}
		return min(c.Now()-startTime, 2*time.Second)
	}
}

func TestCongestedLinkCausesNoDetour(t *testing.T) {
	for _, link := range []nodePair{{1, 2}, {2, 1}} {
		c := newTestCluster(t)
		c.expectReplies(0, time.Second, nodePair{1, 2})
		c.congestLink(link)
		for range 100 {
			c.runCalls(100*time.Millisecond, 5*time.Millisecond, nodePair{1, 2})
			c.expectDetourCount(0)
		}
		if len(c.lossCounts) > 0 {
			t.Errorf("link %v: loss hints %v, expected none", link, c.lossCounts)
		}
	}
}
