package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func TestFollowerAboveItsMemoryLimitSpreadsItsCheckpointOverEntries(t *testing.T) {
	const accountCount, maxEntryCount = 10000, 10
	c := newTestCluster(t)
	group := c.groups[1]
	s := group.server
	var last *testCall
	for range accountCount {
		account := c.newAccount(s.shard.Slots())
		last = c.start(c.newMint(account, account))
	}
	c.waitForReply(last, time.Minute)
	s.SetLeadership(0)
	s.memoryLimitBytes = 1
	s.SaveCheckpoint(replica.Checkpoint{Index: group.index}, func(error) {})
	// The apply queue runs no other task meanwhile, as during a backlog.
	entryCount := 0
	for ; !s.checkpoints.active.hasRows && entryCount <= maxEntryCount; entryCount++ {
		s.Apply(s.appliedIndex+1, appendEntryHeader(nil, shard.EntryVersion, 1, c.runtime.WallTime()))
	}
	if entryCount < 2 || entryCount > maxEntryCount {
		t.Fatalf("the rows were written after %d entries, expected 2 to %d", entryCount, maxEntryCount)
	}
}
