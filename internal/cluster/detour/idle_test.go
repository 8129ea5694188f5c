package detour_test

import (
	"testing"
	"time"
)

func TestCutOffNodeStaysInTheMinorityWhileItUsesOneLink(t *testing.T) {
	c := newTestCluster(t)
	c.Partition(1)
	c.runCalls(time.Second, 25*time.Millisecond, nodePair{1, 2})
	for range 800 {
		if c.runCalls(25*time.Millisecond, 25*time.Millisecond, nodePair{1, 2}); !c.networks[1].IsInMinority() {
			t.Fatalf("node 1 is not in the minority at %v, expected it throughout the cut", c.Now())
		}
	}
	c.RunFor(time.Minute)
	probeCount := c.detourFrameCount
	if c.RunFor(time.Minute); c.detourFrameCount != probeCount {
		t.Errorf("%d probes while no link is in use, expected none", c.detourFrameCount-probeCount)
	}
}
