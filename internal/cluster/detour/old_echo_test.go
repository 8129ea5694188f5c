package detour_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// The peers hold node 1's last stamps from before the cut, and echo them with their first frames long after it.
func TestEchoFromBeforeACutDoesNotEndTheMinority(t *testing.T) {
	c := newTestCluster(t)
	var outbound, inbound []nodePair
	for id := platform.NodeID(2); id <= nodeCount; id++ {
		outbound, inbound = append(outbound, nodePair{1, id}), append(inbound, nodePair{id, 1})
		c.networks[1].Send(id, platform.ServiceRaft, []byte{0})
	}
	c.RunFor(10 * time.Millisecond)
	for _, pair := range outbound {
		c.BlockLink(pair.source, pair.destination)
	}
	c.runCalls(2*time.Second, 25*time.Millisecond, outbound...)
	for range 40 {
		if !c.networks[1].IsInMinority() {
			t.Fatalf("node 1 is not in the minority at %v, expected it throughout the cut", c.Now())
		}
		c.runCalls(25*time.Millisecond, 25*time.Millisecond, append(inbound, outbound...)...)
	}
}
