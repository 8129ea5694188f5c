package detour_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestLargeClusterProbesOnlyTheLinksOfShards(t *testing.T) {
	for _, test := range []struct {
		service      platform.Service
		memberCount  int
		expectsProbe bool
	}{
		{platform.ServiceClock, nodeCount, true}, {platform.ServiceTopology, nodeCount, true}, {platform.ServiceRaft, 1000, true},
		{platform.ServiceClock, 1000, false}, {platform.ServiceTopology, 1000, false}, {platform.ServiceRelay, 1000, false},
	} {
		c := newTestCluster(t)
		var members []platform.NodeID
		for index := range test.memberCount {
			members = append(members, platform.NodeID(1+index))
		}
		c.networks[1].SetMembers(members)
		c.BlockLink(1, 2)
		for range 20 {
			c.networks[1].Send(2, test.service, []byte{0})
			c.RunFor(10 * time.Millisecond)
		}
		if hasProbed := c.detourFrameCount > 0; hasProbed != test.expectsProbe {
			t.Errorf("%+v: %d probes for a cut link", test, c.detourFrameCount)
		}
	}
}
