package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func (s *Server) hasStoredRows(slots command.SlotRange) (isFound bool) {
	s.store.Scan(rows.AppendPrefix(nil, slots.First, 0), rows.AppendPrefix(nil, slots.Last+1, 0), func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

func TestParentIsUrgentUntilItsSplitAndTheChildDeletesItsRowsLater(t *testing.T) {
	c := newTestCluster(t)
	kept, moved := command.SlotRange{Last: 4095}, command.SlotRange{First: 4096, Last: 8191}
	next := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{{Shard: 1, Slots: kept}, {Shard: 3, Slots: moved}, c.slotMap.Ranges[1]}}
	for _, account := range []uint64{c.newAccount(kept), c.newAccount(moved)} {
		c.execute(c.newMint(account, account))
	}
	parent := c.groups[1]
	parent.server.PrepareSplit(next.Version)
	if c.environment.RunFor(time.Second); !parent.isUrgent {
		t.Fatal("the parent is not urgent before its split")
	}
	parent.server.ProposeSplit(shard.Split{SlotMap: next, Child: 3})
	if !c.environment.RunUntil(func() bool { return c.groups[3] != nil }, time.Second) {
		t.Fatal("the shard has not split")
	}
	child := c.groups[3].server
	if !child.hasStoredRows(kept) {
		t.Error("the child has deleted the parent's rows while calls waited for it")
	}
	if c.environment.RunFor(2 * foreignRowsDelay); child.hasStoredRows(kept) || !child.hasStoredRows(moved) || parent.isUrgent {
		t.Errorf("the child has the parent's rows: %t, and its own: %t; the parent is urgent: %t", child.hasStoredRows(kept), child.hasStoredRows(moved), parent.isUrgent)
	}
}

func TestParentIsUrgentUntilItsMergeIsCancelled(t *testing.T) {
	c := newTestCluster(t)
	for _, mergeID := range []uint64{7, 0} {
		c.groups[1].server.PrepareMerge(mergeID, false)
		if c.environment.RunFor(time.Second); c.groups[1].isUrgent != (mergeID != 0) {
			t.Errorf("after PrepareMerge(%d), urgent is %t", mergeID, c.groups[1].isUrgent)
		}
	}
}

// replyFlag is a routing.Sink that is set by any reply.
type replyFlag struct{ isSet bool }

func (f *replyFlag) DeliverReply(uint64, routing.Status, []byte) { f.isSet = true }

// Each case takes the new shard 3 while it has its parent's rows, and returns the server with the rows that the operation has used or made.
var operationsOnANewShard = map[string]func(c *testCluster, child *Server) *Server{
	"query of the rows, such as an audit or a state scan": func(c *testCluster, child *Server) *Server {
		scan, call := command.Command{Type: command.TypeQuery, Slot: child.shard.Slots().First, Barrier: command.BarrierCheckpoint}, &replyFlag{}
		child.Submit([]routing.Call{{Slot: scan.Slot, Class: routing.ClassBulk, Deadline: maxDeadline, Payload: scan.Append(nil), Sink: call}})
		c.waitBriefly(func() bool { return call.isSet })
		return child
	},
	"backup": func(c *testCluster, child *Server) *Server {
		backup, directory := child.NewBackup(), ""
		backup.Prepare(func(err error) {
			requireNoError(c.t, err)
			backup.Cut(func(_ *meridianv1.ShardCut, err error) {
				requireNoError(c.t, err)
				backup.Export(func(files ExportedFiles, err error) { requireNoError(c.t, err); directory = files.Directory })
			})
		})
		c.waitBriefly(func() bool { return directory != "" })
		// Like a derived replica, this one deletes nothing when it is opened.
		return c.openCopy(child, directory, true)
	},
	"snapshot": func(c *testCluster, child *Server) *Server {
		isExported := false
		child.exportCheckpoint("snapshot", child.history.Export, func(_ replica.Checkpoint, err error) { requireNoError(c.t, err); isExported = true })
		c.waitBriefly(func() bool { return isExported })
		return c.openCopy(child, "snapshot", false)
	},
	"restart": func(c *testCluster, child *Server) *Server {
		isClosed := false
		child.Close(func() { isClosed = true })
		c.waitBriefly(func() bool { return isClosed })
		return c.openCopy(child, child.directory, false)
	},
	"split": func(c *testCluster, child *Server) *Server {
		ranges := c.slotMap.Ranges
		child.ProposeSplit(shard.Split{Child: 4, SlotMap: &command.SlotMap{Version: 3, Ranges: []command.ShardRange{
			ranges[0], {Shard: 3, Slots: command.SlotRange{First: 4096, Last: 8190}}, {Shard: 4, Slots: command.SlotRange{First: 8191, Last: 8191}}, ranges[2],
		}}})
		c.waitBriefly(func() bool { return c.groups[4] != nil })
		return c.groups[4].server
	},
	"merge": func(c *testCluster, child *Server) *Server {
		c.merges.Create = func(merged Merged, done func()) {
			c.startChild(Child{Split: shard.Split{SlotMap: merged.SlotMap, Child: 4}, Directory: merged.Directory, Index: merged.Index}, done)
		}
		merged := command.ShardRange{Shard: 4, Slots: command.SlotRange{First: 4096, Last: command.SlotCount - 1}}
		merge := shard.Merge{ID: 7, Lower: 3, Upper: 2, Merged: 4, SlotMap: &command.SlotMap{Version: 3, Ranges: []command.ShardRange{c.slotMap.Ranges[0], merged}}}
		child.ProposeMerge(merge)
		c.groups[2].server.ProposeMerge(merge)
		c.waitBriefly(func() bool { return c.groups[4] != nil })
		return c.groups[4].server
	},
}

// waitBriefly ends well before a new shard deletes its parent's rows by itself.
func (c *testCluster) waitBriefly(condition func() bool) {
	c.t.Helper()
	if timeout := foreignRowsDelay / 2; !c.environment.RunUntil(condition, timeout) {
		c.t.Fatalf("the operation has not ended after %v", timeout)
	}
}

func (c *testCluster) openCopy(original *Server, directory string, hasCachedFiles bool) *Server {
	options := original.options
	options.HasCachedFiles = hasCachedFiles
	opened, _, err := Open(options, replica.GroupID(original.id), directory, nil, &testGroup{queue: c.runtime.NewQueue("copy")})
	requireNoError(c.t, err)
	return opened
}

func TestNoOperationOnANewShardGetsItsParentsRows(t *testing.T) {
	for name, runOperation := range operationsOnANewShard {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.runtime.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
			kept, moved := command.SlotRange{Last: 4095}, command.SlotRange{First: 4096, Last: 8191}
			for _, account := range []uint64{c.newAccount(kept), c.newAccount(moved)} {
				c.execute(c.newMint(account, account))
			}
			next := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{{Shard: 1, Slots: kept}, {Shard: 3, Slots: moved}, c.slotMap.Ranges[1]}}
			c.groups[1].server.ProposeSplit(shard.Split{SlotMap: next, Child: 3})
			c.waitBriefly(func() bool { return c.groups[3] != nil })
			if !c.groups[3].server.hasStoredRows(kept) {
				t.Fatal("the child has no rows of its parent before the operation")
			}
			if result := runOperation(c, c.groups[3].server); result.hasStoredRows(kept) || !result.hasStoredRows(moved) {
				t.Errorf("the result has the parent's rows: %t, and the child's: %t", result.hasStoredRows(kept), result.hasStoredRows(moved))
			}
		})
	}
}

func TestSplitWaitsForTheSlotMapOfThePreviousOne(t *testing.T) {
	c := newTestCluster(t)
	first := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{
		{Shard: 1, Slots: command.SlotRange{Last: 4095}}, {Shard: 3, Slots: command.SlotRange{First: 4096, Last: 8191}}, c.slotMap.Ranges[1],
	}}
	second := &command.SlotMap{Version: 3, Ranges: []command.ShardRange{
		first.Ranges[0], first.Ranges[1], {Shard: 2, Slots: command.SlotRange{First: 8192, Last: 9999}}, {Shard: 4, Slots: command.SlotRange{First: 10000, Last: command.SlotCount - 1}},
	}}
	c.groups[2].server.ProposeSplitAfter(shard.Split{SlotMap: second, Child: 4}, first.Version)
	if c.environment.RunFor(time.Second); c.groups[2].server.shard.HasSplit() || c.groups[4] != nil {
		t.Fatal("the second split has started before the first")
	}
	c.groups[1].server.ProposeSplit(shard.Split{SlotMap: first, Child: 3})
	c.waitBriefly(func() bool { return c.groups[3] != nil && c.groups[4] != nil })
}

// steppingClock advances with each reading, so an entry and a step of a checkpoint take time.
type steppingClock struct {
	platform.Runtime
	offset time.Duration
}

func (c *steppingClock) MonotonicTime() time.Duration {
	c.offset += time.Millisecond
	return c.Runtime.MonotonicTime() + c.offset
}

func TestCheckpointBeforeASplitAdvancesWithEachEntry(t *testing.T) {
	for _, isPreparing := range []bool{false, true} {
		c := newTestCluster(t)
		account, server := c.newAccount(c.slotMap.Ranges[0].Slots), c.groups[1].server
		c.execute(c.newMint(account, account))
		server.options.Runtime, server.nextSplit.isPreparing = &steppingClock{Runtime: server.options.Runtime}, isPreparing
		// No step of this checkpoint is posted, as if the entries of a saturated shard kept it waiting.
		active := server.cutCheckpoint(replica.Checkpoint{Index: server.appliedIndex}, func(error) {})
		if c.execute(c.newMint(account, account)); active.hasRows != isPreparing {
			t.Errorf("hasRows is %t after an entry while isPreparing is %t", active.hasRows, isPreparing)
		}
	}
}
