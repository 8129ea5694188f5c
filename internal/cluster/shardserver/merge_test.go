package shardserver

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// freezeShards has the shards 1 and 2 freeze for their merge into 3. It returns a function that starts that shard.
func (c *testCluster) freezeShards() (startMerged func()) {
	c.t.Helper()
	return c.freezeShardsWithin(time.Second)
}

func (c *testCluster) freezeShardsWithin(timeout time.Duration) (startMerged func()) {
	c.t.Helper()
	c.runtime.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	var created *Merged
	c.merges.Create = func(merged Merged, _ func()) { created = &merged }
	slotMap := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{{Shard: 3, Slots: command.SlotRange{Last: command.SlotCount - 1}}}}
	for _, id := range []command.ShardID{1, 2} {
		c.groups[id].server.ProposeMerge(shard.Merge{ID: 7, Lower: 1, Upper: 2, Merged: 3, SlotMap: slotMap})
	}
	if !c.environment.RunUntil(func() bool { return created != nil }, timeout) {
		c.t.Fatal("the merged shard was not derived")
	}
	return func() {
		c.startChild(Child{Split: shard.Split{SlotMap: slotMap, Child: 3}, Directory: created.Directory, Index: created.Index}, func() {})
		c.environment.RunUntil(func() bool { return false }, 10*time.Millisecond)
	}
}

func TestMergedShardAnswersTheRepeatsOfBothParentsAndFrozenOnesNothing(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		c := newTestCluster(t)
		accounts := c.newAccountOnEachShard()
		if c.execute(c.newMint(accounts[1], accounts[1])); isPrepared {
			c.groups[2].server.PrepareMerge(7, true)
			if !c.environment.RunUntil(func() bool { return c.groups[2].server.GetMergeProgress().PreparedID == 7 }, time.Second) {
				t.Fatal("the upper parent is not prepared")
			}
		}
		lowerRequest, upperRequest := c.newMint(accounts[0], accounts[1]), c.newMint(accounts[1], accounts[1])
		lowerResponse, upperResponse := c.execute(lowerRequest), c.execute(upperRequest)
		startMerged := c.freezeShards()
		for _, call := range []*testCall{c.start(lowerRequest), c.start(c.newMint(accounts[1], accounts[1])), c.submitHint(accounts[0]), c.submitHint(accounts[1])} {
			if status := c.waitForReply(call, time.Second).status; status != routing.StatusWrongShard {
				t.Fatalf("a frozen shard has answered with status %d", status)
			}
		}
		startMerged()
		if !c.execute(lowerRequest).EqualVT(lowerResponse) || !c.execute(upperRequest).EqualVT(upperResponse) {
			t.Fatal("a repeat has another result after the merge")
		}
		if view := c.waitForReply(c.submitHint(accounts[1]), time.Second).response.Read.Accounts[0]; view.Wallets[0].Balance != 3 {
			t.Fatalf("the upper parent's account is %v, expected a balance of 3", view)
		}
	}
}

func TestMergeLeavesNoGapAndOnePoller(t *testing.T) {
	c := newSubscribedCluster(t)
	lower, upper := c.checkOutAccount(c.slotMap.Ranges[0].Slots), c.checkOutAccount(c.slotMap.Ranges[1].Slots)
	// Neither parent has delivered its last notification when it freezes.
	c.delaysPolls = true
	c.environment.RunFor(2 * time.Second)
	c.deposit(lower)
	c.deposit(upper)
	c.freezeShards()()
	c.stream.expectReceived(nil)
	c.delaysPolls = false
	c.Submit(c.delayedPolls)
	c.stream.expectReceived([]uint64{lower, upper})
	c.pollCount = 0
	const idleSeconds = 10
	if c.environment.RunUntil(func() bool { return false }, idleSeconds*time.Second); c.pollCount > 3*idleSeconds/2 {
		t.Fatalf("%d polls of one idle shard in %d s, expected one a second", c.pollCount, idleSeconds)
	}
}

func TestFrozenParentReportsTheErrorOfItsMerge(t *testing.T) {
	c := newTestCluster(t)
	upper := c.groups[2].server
	injectedError := error(syscall.EACCES)
	upper.options.FS = errorfs.Wrap(upper.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, slotCopyDirectoryName) {
			return injectedError
		}
		return nil
	}))
	var progress MergeProgress
	c.environment.Schedule(500*time.Millisecond, func() { progress, injectedError = upper.GetMergeProgress(), nil })
	c.freezeShardsWithin(3 * mergeRetryDelay)
	if progress.FrozenIndex == 0 || !strings.Contains(progress.LastError, syscall.EACCES.Error()) {
		t.Fatalf("progress %+v, expected a frozen shard with the injected error", progress)
	}
}
