package topology

import (
	"testing"
	"time"
)

func TestLeadersLeaveANodeWithLossyLinks(t *testing.T) {
	c := startTestCluster(t, 3, 6, 3)
	// A new cluster settles before its controller moves any leader.
	c.RunUntil(c.nodes[1].agent.controller.observer.hasWarmedUp, time.Minute)
	c.nodes[2].hasLossyLinks = true
	c.waitForLoads(time.Second, repeatCount(6, 3), []uint32{3, 0, 3})
	c.nodes[2].hasLossyLinks = false
	c.waitForLoads(10*time.Second, repeatCount(6, 3), repeatCount(2, 3))
}
