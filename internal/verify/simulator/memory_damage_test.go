//go:build !race

package simulator

import (
	"testing"
	"time"
)

// Without other faults a follower stays one, so the clients see no wrong result and every check applies.
func TestFollowersWithDamagedItemsAreRebuilt(t *testing.T) {
	t.Parallel()
	closedCount := 0
	for seed := uint64(1); seed <= 8; seed++ {
		s := newStoredSimulation(t, seed)
		l, err := newLedgerSystem(t.Context(), s)
		if err != nil {
			t.Fatal(err)
		}
		s.system, l.digests.damage = l, damagedItems
		for _, n := range s.nodes {
			s.startNode(n)
		}
		s.waitUntil("the cluster is healthy after its start", s.isHealthy)
		l.startClients()
		l.scheduleMemoryDamage()
		if s.RunUntil(s.hasFailed, faultPhaseDuration+time.Second); !s.hasFailed() {
			l.verify()
		}
		if s.hasFailed() {
			t.Fatalf("seed %d: %v", seed, s.violation)
		}
		closedCount += s.counts["replica closed for its state"]
	}
	if closedCount == 0 {
		t.Fatal("no replica was closed")
	}
}
