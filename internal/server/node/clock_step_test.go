package node

import (
	"strings"
	"testing"
	"time"
)

func TestTimestampsDoNotFollowMostClocksAhead(t *testing.T) {
	c := newSimulatedCluster(t, 3)
	for index := range c.nodes {
		c.startNode(index)
	}
	c.requireCommits("with correct clocks")
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		c.nodes[0].JumpClock(offset)
		c.nodes[1].JumpClock(offset)
		c.requireCommits("after a step of " + offset.String())
		if warnings := c.collectWarnings(); strings.Contains(warnings, "accept-clock-step --step=1h0m0s") != (offset > 0) || (warnings == "") != (offset < 0) {
			t.Errorf("warnings %q after a step of %v, expected the command only while the clocks are ahead", warnings, offset)
		}
	}
}
