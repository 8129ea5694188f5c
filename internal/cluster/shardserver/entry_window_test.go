package shardserver

import (
	"testing"
	"time"
)

func TestStalledCommitsHoldBackOnlyAShardThatExecutesSlowly(t *testing.T) {
	const roundCount, callsPerRound = 30, 100
	for targetBytes, expectedCount := range map[int]int{16 << 20: roundCount * callsPerRound, 1: 600} {
		c := newTestClusterWithShardCount(t, 1)
		group, slots := c.groups[c.slotMap.Ranges[0].Shard], c.slotMap.Ranges[0].Slots
		c.environment.RunFor(10 * time.Millisecond)
		group.hasMajority = false
		proposer, account := group.server.proposer, c.newAccount(slots)
		proposer.sizer.entryBytes.Store(int64(targetBytes))
		for range roundCount {
			for range callsPerRound {
				c.start(c.newMint(account, account))
			}
			c.environment.RunFor(10 * time.Millisecond)
		}
		if proposedCount := len(proposer.proposed); proposedCount != expectedCount {
			t.Errorf("%d bytes in the target time: %d calls in flight, expected %d", targetBytes, proposedCount, expectedCount)
		}
	}
}

func TestWindowBoundsExpensiveEntriesAndCheckouts(t *testing.T) {
	const targetBytes = 100_000
	for size, expectedCount := range map[entrySize]int{
		{callCount: 1, byteCount: 100}:                          maxWindowEntryCount,
		{callCount: 100, byteCount: 5000}:                       20,
		{callCount: 2, byteCount: targetBytes}:                  minWindowEntryCount,
		{callCount: 2000, byteCount: targetBytes}:               1,
		{callCount: 256, checkoutCount: 256, byteCount: 10_000}: 2,
	} {
		var window entryWindow
		for window.admitsEntry(targetBytes) && window.admitsCheckouts() {
			window.addEntry(size)
		}
		if window.entryCount != expectedCount {
			t.Errorf("%d entries of %+v in flight, expected %d", window.entryCount, size, expectedCount)
		}
		if window.removeEntry(size); !window.admitsEntry(targetBytes) || !window.admitsCheckouts() {
			t.Errorf("no room for an entry of %+v after one was removed", size)
		}
	}
}
