package topology

import (
	"testing"
	"time"
)

func TestLeadersLeaveANodeWithLossyLinks(t *testing.T) {
	c := startTestCluster(t, 3, 6, 3)
	c.nodes[2].hasLossyLinks = true
	c.waitForLoads(time.Second, repeatCount(6, 3), []uint32{3, 0, 3})
	c.nodes[2].hasLossyLinks = false
	c.waitForLoads(10*time.Second, repeatCount(6, 3), repeatCount(2, 3))
}
