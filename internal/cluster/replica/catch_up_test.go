package replica

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// catchUpCounter counts the bytes of ServiceCatchUp frames, which testNode.sentBytes omits.
type catchUpCounter struct {
	platform.Network
	sentBytes int
}

func (c *catchUpCounter) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	if service == platform.ServiceCatchUp {
		for _, part := range parts {
			c.sentBytes += len(part)
		}
	}
	return c.Network.Send(destination, service, parts...)
}

// installCatchUpCounter covers the present process of n.
func (n *testNode) installCatchUpCounter() *catchUpCounter {
	counter := &catchUpCounter{Network: n.host.options.Network}
	n.host.options.Network = counter
	return counter
}

func TestBacklogOfAFollowerStaysOffTheMainConnection(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	leader, follower := c.nodes[0], c.nodes[2]
	follower.Kill()
	c.writeValues(100)
	catchUp := leader.installCatchUpCounter()
	leader.sentBytes = 0
	c.startNodes(follower)
	c.waitUntilReplicated(c.nodes...)
	if leader.sentBytes > minCatchUpBytes || catchUp.sentBytes < 100_000 {
		t.Fatalf("%d bytes of ServiceRaft and %d of ServiceCatchUp, expected the backlog of 100 kB only in the second", leader.sentBytes, catchUp.sentBytes)
	}
	catchUp.sentBytes = 0
	c.writeValues(10)
	if c.waitUntilReplicated(c.nodes...); catchUp.sentBytes > 0 {
		t.Fatalf("%d bytes of ServiceCatchUp after the catch-up, expected 0", catchUp.sentBytes)
	}
}
