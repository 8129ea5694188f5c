package replica

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// readEntries returns the number of the machine's entries that n has after afterIndex, which it reads in several parts.
func (c *testCluster) readEntries(n *testNode, afterIndex uint64) (entryCount int, err error) {
	for lastIndex := n.getStatus().AppliedIndex; afterIndex < lastIndex; {
		var found *EntryRange
		n.host.FindEntries(testGroup, afterIndex, lastIndex, 8<<10, func(result *EntryRange, failure error) { found, err = result, failure })
		if c.waitUntil("the entries are found", func() bool { return found != nil || err != nil }); err != nil {
			return 0, err
		}
		entries, err := found.Read()
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			if entry.Index <= afterIndex || entry.Index > found.LastIndex || len(entry.Data) < 1000 {
				c.t.Fatalf("entry %d has %d bytes, expected a value after index %d, up to %d", entry.Index, len(entry.Data), afterIndex, found.LastIndex)
			}
			afterIndex = entry.Index
		}
		entryCount, afterIndex = entryCount+len(entries), found.LastIndex
	}
	return entryCount, nil
}

// writeAndCheckpoint commits valueCount values, after which no machine needs the log.
func (c *testCluster) writeAndCheckpoint(valueCount int) {
	c.writeValues(valueCount)
	c.RunFor(time.Second)
	for _, n := range c.nodes {
		n.machines[testGroup].group.RequestCheckpoint()
	}
	c.RunFor(2 * time.Second)
}

func TestEveryReplicaKeepsEntriesForItsSlowestReader(t *testing.T) {
	const valueCount = 100
	for name, endRetention := range map[string]func(c *testCluster){
		"the reader advances": func(c *testCluster) {
			for _, n := range c.nodes {
				n.host.RetainEntries(1, map[GroupID]uint64{testGroup: n.getStatus().AppliedIndex})
			}
		},
		"the log reaches its limit": func(c *testCluster) { c.writeAndCheckpoint(4 * valueCount) },
		"the reader times out":      func(c *testCluster) { c.RunFor(logReaderTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			afterIndex := c.nodes[0].getStatus().AppliedIndex
			for _, n := range c.nodes {
				n.host.RetainEntries(1, map[GroupID]uint64{testGroup: afterIndex})
				n.host.RetainEntries(2, map[GroupID]uint64{testGroup: afterIndex + valueCount})
			}
			c.writeAndCheckpoint(valueCount)
			for _, n := range c.nodes {
				if entryCount, err := c.readEntries(n, afterIndex); err != nil || entryCount != valueCount {
					t.Fatalf("node %d has %d entries with error %v, expected %d", n.ID(), entryCount, err, valueCount)
				}
			}
			endRetention(c)
			c.RunFor(2 * time.Second)
			for _, n := range c.nodes {
				if _, err := c.readEntries(n, afterIndex); !errors.Is(err, ErrEntriesReleased) {
					t.Fatalf("node %d returned error %v, expected ErrEntriesReleased", n.ID(), err)
				}
			}
		})
	}
}

func TestRemovedReplicaKeepsEntriesForAReader(t *testing.T) {
	const valueCount = 100
	for name, endRetention := range map[string]func(c *testCluster, n *testNode){
		"the reader advances": func(_ *testCluster, n *testNode) {
			n.host.RetainEntries(1, map[GroupID]uint64{testGroup: n.getStatus().AppliedIndex})
		},
		"the log reaches its limit": func(c *testCluster, _ *testNode) { c.writeAndCheckpoint(4 * valueCount) },
		"the reader times out":      func(c *testCluster, _ *testNode) { c.RunFor(logReaderTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, 3)
			moved := c.nodes[2]
			afterIndex := moved.getStatus().AppliedIndex
			moved.host.RetainEntries(1, map[GroupID]uint64{testGroup: afterIndex})
			c.writeValues(3)
			c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
			c.waitUntil("the replica is deleted", func() bool { return moved.getStatus().Replica == 0 })
			// The entries of a new replica fill the node's log.
			c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 3})
			c.nodes = c.nodes[:3]
			c.waitUntilReplicated(c.nodes...)
			c.writeAndCheckpoint(valueCount)
			var found *EntryRange
			var err error
			moved.host.FindEntries(testGroup, afterIndex, math.MaxUint64, 1<<20, func(result *EntryRange, failure error) { found, err = result, failure })
			if c.RunFor(time.Second); err != nil {
				t.Fatal(err)
			}
			if entries, err := found.Read(); err != nil || len(entries) != 3 {
				t.Fatalf("the removed replica has %d entries with error %v, expected 3", len(entries), err)
			}
			endRetention(c, moved)
			c.RunFor(2 * time.Second)
			if _, err := c.readEntries(moved, afterIndex); !errors.Is(err, ErrEntriesReleased) || len(moved.host.removedReplicas) > 0 {
				t.Fatalf("readEntries returned %v with %d removed replicas, expected ErrEntriesReleased and none", err, len(moved.host.removedReplicas))
			}
		})
	}
}

func TestSnapshotRecipientKeepsEntriesForTheReadersOfItsSender(t *testing.T) {
	const valueCount = 100
	for name, endRetention := range map[string]func(c *testCluster, n *testNode){
		"the reader advances": func(_ *testCluster, n *testNode) {
			n.host.RetainEntries(1, map[GroupID]uint64{testGroup: n.getStatus().AppliedIndex})
		},
		"the sender's deadline passes": func(c *testCluster, _ *testNode) { c.RunFor(logReaderTimeout / 2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, 3)
			for _, n := range c.nodes[:3] {
				n.host.RetainEntries(1, map[GroupID]uint64{testGroup: n.getStatus().AppliedIndex})
			}
			c.RunFor(logReaderTimeout / 2)
			added, removed := c.nodes[3], c.nodes[2]
			c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
			c.waitUntil("the replica is deleted", func() bool { return removed.getStatus().Replica == 0 })
			c.nodes = []*testNode{c.nodes[0], c.nodes[1], added}
			c.waitUntilReplicated(c.nodes...)
			afterIndex := added.getStatus().AppliedIndex
			c.writeAndCheckpoint(valueCount)
			if entryCount, err := c.readEntries(added, afterIndex); err != nil || entryCount != valueCount {
				t.Fatalf("the new replica has %d entries with error %v, expected %d", entryCount, err, valueCount)
			}
			endRetention(c, added)
			c.RunFor(2 * time.Second)
			if _, err := c.readEntries(added, afterIndex); !errors.Is(err, ErrEntriesReleased) {
				t.Fatalf("readEntries returned %v, expected ErrEntriesReleased", err)
			}
		})
	}
}

func TestEmptyReplicaDoesNotHideTheEntriesOfARemovedOne(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	moved := c.nodes[2]
	afterIndex := moved.getStatus().AppliedIndex
	moved.host.RetainEntries(1, map[GroupID]uint64{testGroup: afterIndex})
	c.writeValues(3)
	c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
	c.waitUntil("the replica is deleted", func() bool { return moved.getStatus().Replica == 0 })
	c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 3})
	// The step is shorter than the snapshot's transfer.
	for stepCount := 0; moved.host.groupsByID[testGroup] == nil && stepCount < 1e6; stepCount++ {
		c.RunFor(10 * time.Microsecond)
	}
	var found *EntryRange
	var err error
	var isEmpty bool
	moved.host.FindEntries(testGroup, afterIndex, math.MaxUint64, 1<<20, func(result *EntryRange, failure error) {
		present := moved.host.groupsByID[testGroup]
		found, err, isEmpty = result, failure, present != nil && present.dispatched.index <= afterIndex
	})
	if c.RunFor(time.Second); err != nil || !isEmpty {
		t.Fatalf("FindEntries returned %v with isEmpty = %t, expected no error beside an empty replica", err, isEmpty)
	}
	if entries, err := found.Read(); err != nil || len(entries) != 3 {
		t.Fatalf("the removed replica has %d entries with error %v, expected 3", len(entries), err)
	}
}

func TestNewReplicaInheritsAReaderThatOnlyFollowersKnow(t *testing.T) {
	const valueCount = 100
	c := newTestCluster(t, 1, 4, 3)
	// The leader, node 1, has no reader, as after a restart.
	for _, n := range c.nodes[1:3] {
		n.host.RetainEntries(1, map[GroupID]uint64{testGroup: n.getStatus().AppliedIndex})
	}
	c.RunFor(logReaderTimeout / 2)
	added, removed := c.nodes[3], c.nodes[2]
	c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
	c.waitUntil("the replica is deleted", func() bool { return removed.getStatus().Replica == 0 })
	c.nodes = []*testNode{c.nodes[0], c.nodes[1], added}
	c.waitUntilReplicated(c.nodes...)
	afterIndex := added.getStatus().AppliedIndex
	c.writeAndCheckpoint(valueCount)
	if entryCount, err := c.readEntries(added, afterIndex); err != nil || entryCount != valueCount {
		t.Fatalf("the new replica has %d entries with error %v, expected %d", entryCount, err, valueCount)
	}
	c.RunFor(logReaderTimeout / 2)
	for _, n := range c.nodes {
		if _, err := c.readEntries(n, afterIndex); !errors.Is(err, ErrEntriesReleased) {
			t.Fatalf("node %d returned error %v after the reader's deadline, expected ErrEntriesReleased", n.ID(), err)
		}
	}
}

func TestRestartedReplicasKeepEntriesForTheirReader(t *testing.T) {
	const valueCount = 60
	// Without a truncation before the restart, only the record of the reader's first call exists.
	for _, earlierValueCount := range []int{0, 3 * valueCount} {
		c := newTestCluster(t, 1, 3, 3)
		retainEntries := func() (afterIndex uint64) {
			afterIndex = c.nodes[0].getStatus().AppliedIndex
			for _, n := range c.nodes {
				n.host.RetainEntries(1, map[GroupID]uint64{testGroup: afterIndex})
			}
			c.RunFor(2 * time.Second)
			return afterIndex
		}
		retainEntries()
		c.writeAndCheckpoint(earlierValueCount)
		afterIndex, earlierCount := retainEntries(), len(c.acknowledged)
		for range 2 {
			c.cutPower(c.nodes...)
			c.startNodes(c.nodes...)
			c.writeAndCheckpoint(valueCount)
		}
		// writeValues repeats a write that the fence of a recovering replica interrupts, and both may commit.
		expectedCount := len(c.acknowledged) - earlierCount
		for _, n := range c.nodes {
			if entryCount, err := c.readEntries(n, afterIndex); err != nil || entryCount != expectedCount || entryCount < 2*valueCount {
				t.Fatalf("node %d has %d entries with error %v, expected %d", n.ID(), entryCount, err, expectedCount)
			}
		}
		c.RunFor(logReaderTimeout)
		c.cutPower(c.nodes...)
		c.startNodes(c.nodes...)
		for _, n := range c.nodes {
			if len(n.host.logReaders) > 0 {
				t.Fatalf("node %d has restored the readers %v, expected none after their timeout", n.ID(), n.host.logReaders)
			}
		}
	}
}
