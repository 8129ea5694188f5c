package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueTimestampsStayAheadAfterMostClocksWere(t *testing.T) {
	c := newSimulatedCluster(t, 3)
	for index := range c.nodes {
		c.startNode(index)
	}
	c.requireCommits("with correct clocks")
	var violation error
	c.onWrongTimestamp = func(offset time.Duration) {
		violation = fmt.Errorf("a timestamp is %v from the true time, although all clocks have been corrected", offset)
	}
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		c.nodes[0].JumpClock(offset)
		c.nodes[1].JumpClock(offset)
		c.runMints(clusterclock.SampleLifetime + time.Second)
	}
	violation = nil
	c.requireCommits("after the correction")
	knownissue.ExpectFailure(t, violation)
}
