package detour_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// expectLossesReported runs calls from node 1 to node 2, with inject among them. It checks that node 1 gets a hint after
// each call that is not answered, and returns the number of those calls.
func (c *testCluster) expectLossesReported(inject func(runCalls func(time.Duration))) (lostCount int) {
	c.t.Helper()
	pair, firstIndex := nodePair{1, 2}, len(c.exchanges)
	runCalls := func(duration time.Duration) { c.runCalls(duration, 5*time.Millisecond, pair) }
	inject(runCalls)
	runCalls(1500 * time.Millisecond)
	for _, sent := range c.exchanges[firstIndex:] {
		if sent.roundTrip != 0 {
			continue
		}
		if lostCount++; c.lossTimes[pair] < sent.sendTime {
			c.t.Fatalf("the call at %v was lost, but the last hint was at %v", sent.sendTime, c.lossTimes[pair])
		}
	}
	return lostCount
}

func newClusterWithDetour(t *testing.T) (c *testCluster, relay platform.NodeID) {
	c = newTestCluster(t)
	c.BlockLink(1, 2)
	c.expectReplies(maxDetourTime, time.Second, nodePair{1, 2})
	return c, c.callLink.destination
}

func TestLossOnTheDetourJustBeforeTheReturnIsReported(t *testing.T) {
	lostCount := 0
	for delay := 800 * time.Millisecond; delay < 1200*time.Millisecond; delay += 20 * time.Millisecond {
		c, relay := newClusterWithDetour(t)
		lostCount += c.expectLossesReported(func(runCalls func(time.Duration)) {
			c.Heal()
			runCalls(delay)
			c.BlockLink(relay, 2)
		})
	}
	if lostCount == 0 {
		t.Fatal("no call was lost")
	}
}

func TestReturnFromAWorkingDetourFailsNoCall(t *testing.T) {
	c, _ := newClusterWithDetour(t)
	clear(c.lossCounts)
	c.Heal()
	c.expectReplies(0, 4*time.Second, nodePair{1, 2})
	if c.expectDetourCount(0); len(c.lossCounts) > 0 {
		t.Errorf("loss hints %v, expected none", c.lossCounts)
	}
}

// Each loss lasts too briefly to change the path, and only the sender on link notices it.
func TestLossThatAnotherNodeNoticesIsReported(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) (*testCluster, nodePair){
		"the reply on the link": func(t *testing.T) (*testCluster, nodePair) { return newTestCluster(t), nodePair{2, 1} },
		"the call at the relay": func(t *testing.T) (*testCluster, nodePair) {
			c, relay := newClusterWithDetour(t)
			return c, nodePair{relay, 2}
		},
		"the reply at the relay": func(t *testing.T) (*testCluster, nodePair) {
			c, relay := newClusterWithDetour(t)
			return c, nodePair{relay, 1}
		},
	} {
		for cause, lose := range map[string]func(c *testCluster, link nodePair, runCalls func(time.Duration)){
			"refused": func(c *testCluster, link nodePair, runCalls func(time.Duration)) {
				c.refusedLink = link
				runCalls(20 * time.Millisecond)
				c.refusedLink = nodePair{}
			},
			"lost with its connection": func(c *testCluster, link nodePair, runCalls func(time.Duration)) {
				c.BlockLink(link.source, link.destination)
				runCalls(20 * time.Millisecond)
				c.Heal()
				c.nodes[link.source].Process().ReportConnectionLoss(link.destination)
			},
		} {
			t.Run(name+" is "+cause, func(t *testing.T) {
				c, link := prepare(t)
				c.expectReplies(0, time.Second, nodePair{1, 2})
				if c.expectLossesReported(func(runCalls func(time.Duration)) { lose(c, link, runCalls) }) == 0 {
					t.Fatal("no call was lost")
				}
			})
		}
	}
}

func TestDelayedProbeOfAnEarlierDetourStartsNone(t *testing.T) {
	const delay = 20 * time.Second
	c, relay := newClusterWithDetour(t)
	pair, dueTime := nodePair{1, 2}, c.Now()+delay
	c.getDelay = func(link nodePair) time.Duration {
		if link == (nodePair{relay, 1}) || link == (nodePair{relay, 2}) {
			return delay
		}
		return 0
	}
	// The delay makes the nodes choose another relay.
	c.runCalls(time.Second, 25*time.Millisecond, pair)
	c.getDelay = nil
	c.Heal()
	c.runCalls(dueTime-c.Now()-time.Second, 25*time.Millisecond, pair)
	for range 30 {
		c.runCalls(100*time.Millisecond, 25*time.Millisecond, pair)
		c.expectDetourCount(0)
	}
}
