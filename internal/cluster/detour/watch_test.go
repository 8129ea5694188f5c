package detour_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestCutOfAnIdleWatchedLinkIsListedUntilItsRepair(t *testing.T) {
	c := newTestCluster(t)
	c.networks[2].WatchLinks([]platform.NodeID{1, 3})
	expectDetours := func(expected ...platform.NodeID) {
		t.Helper()
		c.RunFor(5 * time.Second)
		for range 60 {
			if c.RunFor(time.Second); !slices.Equal(c.networks[2].ListDetours(), expected) {
				t.Fatalf("detours to %v at %v, expected %v", c.networks[2].ListDetours(), c.Now(), expected)
			}
		}
	}
	expectDetours()
	c.BlockLink(3, 2)
	expectDetours(3)
	c.Heal()
	expectDetours()
}

// The status takes every link that is not listed for intact, and so counts node 4 as a relay between the nodes 2 and 3.
func TestKnownIssueCutToAnIdleRelayIsNotListed(t *testing.T) {
	c := newTestCluster(t)
	c.networks[2].WatchLinks([]platform.NodeID{1, 3})
	c.BlockLink(3, 2)
	c.BlockLink(4, 2)
	c.RunFor(time.Minute)
	detours := c.networks[2].ListDetours()
	if !slices.Contains(detours, 3) {
		t.Fatalf("detours to %v, expected one to node 3", detours)
	}
	var violation error
	if !slices.Contains(detours, 4) && !slices.Contains(c.networks[4].ListDetours(), 2) {
		violation = errors.New("neither end lists the cut between the nodes 2 and 4")
	}
	knownissue.ExpectFailure(t, violation)
}
