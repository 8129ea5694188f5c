package topology

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func (c *testCluster) expectFreshness(id uint32, expected Freshness) {
	c.t.Helper()
	if freshness := c.nodes[id].agent.GetFreshness(); freshness != expected {
		c.t.Fatalf("node %d has freshness %d, expected %d", id, freshness, expected)
	}
}

func TestRestartedNodeCatchesUpFromAnyPeerWithoutTheTopologyGroup(t *testing.T) {
	for _, isolated := range []Freshness{FreshnessUnknown, FreshnessLost} {
		c := startTestCluster(t, 9, 3, 3)
		c.RunFor(2 * time.Second)
		outsiders, hosts := c.listOutsiders()
		// Only the last node learns of the revocation.
		restarted := outsiders[0]
		for _, id := range outsiders[:len(outsiders)-1] {
			c.nodes[id].Kill()
		}
		c.revokeCredential()
		for _, id := range hosts {
			c.nodes[uint32(id)].Kill()
		}
		if isolated == FreshnessLost {
			c.check(c.nodes[restarted].Disk().FlipBit("/topology", 20))
		}
		c.Partition(platform.NodeID(restarted))
		// A second start shows that a lost cache is not replaced by an old State.
		for range 2 {
			c.nodes[restarted].Kill()
			c.startNode(restarted)
			c.RunFor(5 * time.Second)
			c.expectFreshness(restarted, isolated)
		}
		c.Heal()
		for _, id := range outsiders[1 : len(outsiders)-1] {
			c.startNode(id)
		}
		c.RunUntil(func() bool { return c.nodes[restarted].agent.GetFreshness() == FreshnessCurrent }, 3*time.Second)
		c.expectFreshness(restarted, FreshnessCurrent)
		c.waitForRevocation(restarted, 0)
	}
}

func TestSilentNodeCatchesUpBeforeItTrustsItsState(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		c := startTestCluster(t, 4, 2, 3)
		silent := c.nodes[2]
		if c.Partition(2); isPaused {
			silent.Pause()
		}
		c.RunFor(silent.agent.GetSilenceTimeout() + time.Millisecond)
		c.revokeCredential()
		if c.Heal(); isPaused {
			silent.Resume()
		}
		c.expectFreshness(2, FreshnessUnknown)
		c.RunUntil(func() bool { return silent.agent.GetFreshness() == FreshnessCurrent }, 500*time.Millisecond)
		c.expectFreshness(2, FreshnessCurrent)
		c.waitForRevocation(2, 0)
	}
}

func TestNodesStayCurrentWhenTheTopologyGroupStops(t *testing.T) {
	c := startTestCluster(t, 12, 4, 3)
	outsiders, hosts := c.listOutsiders()
	for _, id := range hosts {
		c.nodes[uint32(id)].PowerOff()
	}
	for range 2000 {
		c.RunFor(10 * time.Millisecond)
		for _, id := range outsiders {
			c.expectFreshness(id, FreshnessCurrent)
		}
	}
}

func TestDelayedMessagesDoNotKeepANodeCurrent(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		c := startTestCluster(t, 4, 2, 3)
		outsiders, _ := c.listOutsiders()
		delayed := outsiders[0]
		if isLeader {
			delayed = uint32(c.nodes[delayed].agent.leader)
		}
		// The delay grows slowly, so messages arrive without a gap.
		for delay := time.Duration(0); delay < 4*time.Second; delay += 5 * time.Millisecond {
			for id := range c.nodes {
				c.SetLinkDelay(platform.NodeID(delayed), platform.NodeID(id), delay)
			}
			for range 10 {
				c.RunFor(10 * time.Millisecond)
				for id := range c.nodes {
					if id != delayed {
						c.expectFreshness(id, FreshnessCurrent)
					}
				}
			}
		}
		c.expectFreshness(delayed, FreshnessUnknown)
	}
}
