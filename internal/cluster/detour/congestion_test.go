package detour_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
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

func TestCongestedLinkCarriesNoDeltas(t *testing.T) {
	c := newTestCluster(t)
	expectDelta := func(destination platform.NodeID, isExpected bool) {
		t.Helper()
		if isSent := c.networks[1].Send(destination, platform.ServiceDelta, []byte{0}); isSent != isExpected {
			t.Fatalf("Send of a delta to node %d returned %v at %v, expected %v", destination, isSent, c.Now(), isExpected)
		}
	}
	pairs := []nodePair{{1, 2}, {1, 3}}
	c.expectReplies(0, time.Second, pairs...)
	expectDelta(2, true)
	c.congestLink(nodePair{1, 2})
	c.runCalls(time.Second, 5*time.Millisecond, pairs...)
	expectDelta(2, false)
	expectDelta(3, true)
	c.getDelay = nil
	c.expectReplies(0, 2*time.Second, pairs...)
	expectDelta(2, true)
}

func TestNodeThatIsSilentOrCatchesUpGetsNoDeltas(t *testing.T) {
	c := newTestCluster(t)
	pairs := []nodePair{{1, 2}, {1, 3}, {1, 4}}
	c.expectReplies(0, time.Second, pairs...)
	c.Partition(2)
	c.runCalls(2*time.Second, 5*time.Millisecond, pairs...)
	c.networks[1].Send(3, platform.ServiceCatchUp, []byte{0})
	for _, pair := range pairs {
		if isSent := c.networks[1].Send(pair.destination, platform.ServiceDelta, []byte{0}); isSent != (pair.destination == 4) {
			t.Errorf("Send of a delta to node %d returned %t, expected true only for node 4", pair.destination, isSent)
		}
	}
}
