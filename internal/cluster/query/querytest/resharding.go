package querytest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// ListShards returns the present shards in slot order.
func (c *Cluster) ListShards() []command.ShardRange { return c.slotMap.Load().Ranges }

func findShardIndex(slotMap *command.SlotMap, slot command.Slot) int {
	return slices.IndexFunc(slotMap.Ranges, func(found command.ShardRange) bool { return found.Slots.Contains(slot) })
}

func getNextShardID(slotMap *command.SlotMap) command.ShardID {
	return slices.MaxFunc(slotMap.Ranges, func(left, right command.ShardRange) int { return cmp.Compare(left.Shard, right.Shard) }).Shard + 1
}

// Split divides the shard that owns slot in half, and returns when the new shard runs.
func (c *Cluster) Split(slot command.Slot) {
	slots := c.ListShards()[findShardIndex(c.slotMap.Load(), slot)].Slots
	c.SplitAt((slots.First+slots.Last)/2 + 1)
}

// SplitAt is Split that makes each of slots the first of a new shard. They must be in different shards, which split concurrently,
// and not the first of those.
func (c *Cluster) SplitAt(slots ...command.Slot) {
	pending, current := map[command.ShardID]shard.Split{}, c.slotMap.Load()
	for _, slot := range slots {
		index := findShardIndex(current, slot)
		parent, child := current.Ranges[index], current.Ranges[index]
		parent.Slots.Last, child.Slots.First, child.Shard = slot-1, slot, getNextShardID(current)
		current = &command.SlotMap{Version: current.Version + 1, Ranges: slices.Replace(slices.Clone(current.Ranges), index, index+1, parent, child)}
		pending[parent.Shard] = shard.Split{SlotMap: current, Child: child.Shard}
	}
	for firstVersion := c.slotMap.Load().Version + 1; len(pending) > 0 || c.slotMap.Load().Version < current.Version; {
		for parent, split := range pending {
			if split.SlotMap.Version == firstVersion {
				c.findServer(parent).ProposeSplit(split)
			} else {
				c.findServer(parent).ProposeSplitAfter(split, split.SlotMap.Version-1)
			}
		}
		time.Sleep(10 * retryInterval)
		maps.DeleteFunc(pending, func(_ command.ShardID, split shard.Split) bool { return c.findServer(split.Child) != nil })
	}
}

// MergeAt merges the shard whose first slot is slot with the one below it, and returns when the new shard runs.
func (c *Cluster) MergeAt(slot command.Slot) {
	c.system.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	current := c.slotMap.Load()
	index := findShardIndex(current, slot)
	lower, upper := current.Ranges[index-1], current.Ranges[index]
	merged := command.ShardRange{Shard: getNextShardID(current), Slots: command.SlotRange{First: lower.Slots.First, Last: upper.Slots.Last}}
	next := &command.SlotMap{Version: current.Version + 1, Ranges: slices.Replace(slices.Clone(current.Ranges), index-1, index+1, merged)}
	merge := shard.Merge{ID: next.Version, Lower: lower.Shard, Upper: upper.Shard, Merged: merged.Shard, SlotMap: next}
	for c.slotMap.Load() == current {
		c.findServer(lower.Shard).ProposeMerge(merge)
		c.findServer(upper.Shard).ProposeMerge(merge)
		time.Sleep(10 * retryInterval)
	}
}

func (c *Cluster) startMergedShard(merged shardserver.Merged, done func()) {
	c.startChild(shardserver.Child{Split: shard.Split{SlotMap: merged.SlotMap, Child: merged.Merged}, Directory: merged.Directory, Index: merged.Index}, done)
}

func (c *Cluster) startChild(child shardserver.Child, done func()) {
	if err := c.FS.Rename(child.Directory, getDirectory(child.Child)); err != nil {
		panic(err)
	}
	c.openShard(child.Child, child.Index)
	c.mutex.Lock()
	// The children of concurrent splits may start in any order.
	if child.SlotMap.Version > c.slotMap.Load().Version {
		c.slotMap.Store(child.SlotMap)
	}
	c.mutex.Unlock()
	done()
}
