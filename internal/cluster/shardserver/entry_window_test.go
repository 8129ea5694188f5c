package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestStalledCommitsHoldBackOnlyAShardThatExecutesSlowly(t *testing.T) {
	t.Run("player", func(t *testing.T) { checkStalledCommits(t, (*testCluster).logInPlayer) })
	t.Run("service", func(t *testing.T) { checkStalledCommits(t, (*testCluster).openServiceWindow) })
}

// openServiceWindow commits actions without a session that load nothing, and returns a function that makes further ones.
func (c *testCluster) openServiceWindow() func() *meridianv1.Request {
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	var calls []*testCall
	for range 500 {
		calls = append(calls, c.start(c.newMint(account, account)))
	}
	c.requireCommits(calls...)
	return func() *meridianv1.Request { return c.newMint(account, account) }
}

func checkStalledCommits(t *testing.T, prepareActions func(*testCluster) func() *meridianv1.Request) {
	const roundCount, callsPerRound = 30, 100
	for targetBytes, expectedCount := range map[int]int{16 << 20: roundCount * callsPerRound, 1: 600} {
		c := newTestClusterWithShardCount(t, 1)
		group, newAction := c.groups[c.slotMap.Ranges[0].Shard], prepareActions(c)
		c.environment.RunFor(10 * time.Millisecond)
		group.hasMajority = false
		proposer := group.server.proposer
		proposer.sizer.entryBytes.Store(int64(targetBytes))
		for range roundCount {
			for range callsPerRound {
				c.start(newAction())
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

func TestWindowGrowsWithTheCommitDelay(t *testing.T) {
	const targetBytes, observationCount = 100_000, 200
	for delay, expectedCount := range map[time.Duration]int{-time.Second: 1, 0: 1, 30 * time.Millisecond: 5, time.Hour: 15} {
		var window entryWindow
		for range observationCount {
			window.observeCommitDelay(delay)
		}
		for window.admitsEntry(targetBytes) {
			window.addEntry(entrySize{callCount: 2000, byteCount: targetBytes})
		}
		if window.entryCount != expectedCount {
			t.Errorf("commit delay %v: %d entries in flight, expected %d", delay, window.entryCount, expectedCount)
		}
	}
}

func TestLeaderMeasuresItsCommitDelay(t *testing.T) {
	c := newTestClusterWithShardCount(t, 1)
	group, slots := c.groups[c.slotMap.Ranges[0].Shard], c.slotMap.Ranges[0].Slots
	account := c.newAccount(slots)
	for range 50 {
		c.start(c.newMint(account, account))
		c.environment.RunFor(10 * time.Millisecond)
	}
	if delay := group.server.proposer.window.commitDelay; (delay - commitDelay).Abs() > commitDelay/10 {
		t.Errorf("commit delay %v, expected about %v", delay, commitDelay)
	}
}
