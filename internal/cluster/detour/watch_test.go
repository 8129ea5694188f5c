package detour_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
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
