package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

func TestBulkEntriesArePipelinedOnlyWithoutPlayers(t *testing.T) {
	// An entry waits for a round and then for its commit.
	const entryCount, entryDelay = 12, 2 * commitDelay
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	runBulkWork := func() time.Duration {
		var last *testCall
		startTime := c.runtime.MonotonicTime()
		for range entryCount * classLimits[routing.ClassBulk].entryCount {
			last = c.submit(c.newMint(account, account), routing.ClassBulk, time.Minute)
		}
		if c.waitForReply(last, time.Second); last.response.Action == nil {
			t.Fatalf("the last bulk call has status %d and response %v, expected a commit", last.status, &last.response)
		}
		return c.runtime.MonotonicTime() - startTime
	}
	c.execute(c.newMint(account, account))
	if elapsed := runBulkWork(); elapsed < entryCount*entryDelay {
		t.Errorf("%d bulk entries took %v beside players, expected one entry at a time", entryCount, elapsed)
	}
	c.environment.RunFor(playerActivityTime)
	if elapsed := runBulkWork(); elapsed >= entryCount*entryDelay {
		t.Errorf("%d bulk entries took %v without players, expected their commits to overlap", entryCount, elapsed)
	}
}
