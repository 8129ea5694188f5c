package relay_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestSlowRelayIsTheLastChoice(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	for _, step := range []struct {
		isSlow      func(platform.NodeID) bool
		expectedHop platform.NodeID
	}{
		{func(node platform.NodeID) bool { return node == relayID }, detourID},
		{func(platform.NodeID) bool { return true }, relayID},
		{func(node platform.NodeID) bool { return node == destinationID }, relayID},
	} {
		for _, network := range c.networks {
			network.IsSlow = step.isSlow
		}
		c.runFlow(100*time.Millisecond, 10*time.Millisecond)
		c.expectFirstHop(step.expectedHop)
	}
}
