package clusterclock

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// startUndecidedCluster starts two of three nodes, of which one has a clock that is an hour behind. They see the same
// as two nodes of which one is an hour ahead. See journal/undecided-time.md.
func startUndecidedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 3)
	c.nodes[0].JumpClock(-time.Hour)
	c.startNodes(0, 2)
	return c
}

func TestKnownIssueMajorityWithDifferingClocksWaitsForTheTime(t *testing.T) {
	c := startUndecidedCluster(t)
	var violation error
	if !c.RunUntil(c.clocks[1].IsKnown, FallbackDelay-time.Second) {
		violation = fmt.Errorf("a majority of the nodes has been up for %v without the cluster's time", c.Now())
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueFallbackTimeIsBehindTheCorrectClocks(t *testing.T) {
	c := startUndecidedCluster(t)
	if !c.RunUntil(c.clocks[1].IsKnown, 2*FallbackDelay) {
		t.Fatal("the fallback has not set the time")
	}
	var violation error
	if offset := time.Duration(c.clocks[1].WallTime() - c.WallTime()); offset.Abs() > MaxError {
		violation = fmt.Errorf("two of three clocks are correct, but the cluster's time is %v from them", offset)
	}
	knownissue.ExpectFailure(t, violation)
}
