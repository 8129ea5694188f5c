package routing_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// runProbes sends the empty packets of leaderCount leaders on the gateway, each of which probes shard 1 once a second.
func (c *testCluster) runProbes(leaderCount int, duration time.Duration) {
	for endTime := c.Now() + duration; c.Now() < endTime; {
		c.routers[gatewayID].SendPacket(1, nil)
		c.RunFor(time.Second / time.Duration(leaderCount))
	}
}

func TestIdleRouteForgetsLostLeader(t *testing.T) {
	for _, leaderCount := range []int{1, 3, 50} {
		c := newTestCluster(t, 1)
		c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, 10*time.Millisecond)
		c.nodes[1].PowerOff()
		c.nodes[2].PowerOff()
		c.runProbes(leaderCount, 3*time.Second)
		if c.routers[gatewayID].GetLeader(1) == 1 {
			t.Errorf("with %d probing leaders, the route names node 1 as the leader 3 s after its loss", leaderCount)
		}
	}
}

func TestLeadersOfOneNodeShareTheProbesOfAShard(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runProbes(50, 9*time.Second)
	if count := len(c.servers[1].packets); count < 9 || count > 11 {
		t.Fatalf("%d probes arrived in 9 s, expected 9 to 11", count)
	}
}
