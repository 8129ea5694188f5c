package backup

import (
	"context"
	"maps"
	"os"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// replayedMerges is the part of a replay that follows merges.
type replayedMerges struct {
	// baseMap lists the shards of the base.
	baseMap command.SlotMap
	// finalCuts has the shards that the replay has merged. What they received stays a condition for the cuts of the others.
	finalCuts map[uint32]*meridianv1.ShardCut
	// created receives each merged shard once it has its directory.
	created chan command.ShardID
}

func (r *replay) newMergeCombiner(fail func(error)) *shardserver.MergeCombiner {
	r.merges = replayedMerges{finalCuts: map[uint32]*meridianv1.ShardCut{}, created: make(chan command.ShardID, topology.MaxShardCount)}
	return &shardserver.MergeCombiner{Create: func(merged shardserver.Merged, done func()) {
		if err := os.Rename(merged.Directory, getShardDirectory(r.directory, uint32(merged.Merged))); err != nil {
			fail(err)
			return
		}
		done()
		r.merges.created <- merged.Merged
	}}
}

// isRetired reports whether shard id was merged, before the base or in the replay.
func (r *replay) isRetired(id uint32) bool {
	return r.merges.finalCuts[id] != nil || r.shards[id] == nil && r.merges.baseMap.IsRetired(command.ShardID(id))
}

// finishMerges closes each pair of frozen shards, and returns their successors, which are ready to be opened.
func (r *replay) finishMerges() (mergedIDs []uint32, _ error) {
	var parentIDs []uint32
	for id, shard := range r.shards {
		if merge := shard.state.FrozenMerge; merge != nil && r.isFrozen(uint32(merge.Lower)) && r.isFrozen(uint32(merge.Upper)) {
			parentIDs = append(parentIDs, id)
		}
	}
	for range len(parentIDs) / 2 {
		select {
		case id := <-r.merges.created:
			mergedIDs = append(mergedIDs, uint32(id))
		case <-r.ctx.Done():
			return nil, context.Cause(r.ctx)
		}
	}
	for _, id := range parentIDs {
		parent := r.shards[id]
		r.merges.finalCuts[id] = parent.state.Cut
		delete(r.shards, id)
		delete(r.pending, id)
		delete(r.deferred.nextIndexes, id)
		if err := parent.close(r.ctx); err != nil {
			return nil, err
		}
		if err := os.RemoveAll(getShardDirectory(r.directory, id)); err != nil {
			return nil, err
		}
	}
	return mergedIDs, nil
}

func (r *replay) isFrozen(id uint32) bool {
	return r.shards[id] != nil && r.shards[id].state.FrozenMerge != nil
}

// listChannelCuts returns the cuts of the present and the merged shards, without the channels that the peer has removed after
// a merged shard's final packet.
func (r *replay) listChannelCuts() (cuts []*meridianv1.ShardCut) {
	all := slices.AppendSeq(r.listCuts(), maps.Values(r.merges.finalCuts))
	counts := indexChannelCounts(all)
	for _, cut := range all {
		kept := &meridianv1.ShardCut{Shard: cut.Shard}
		for _, channel := range cut.Channels {
			peer := r.shards[channel.Peer]
			if peer == nil || counts[[2]uint32{channel.Peer, cut.Shard}] != nil || !peer.state.SlotMap.IsRetired(command.ShardID(cut.Shard)) {
				kept.Channels = append(kept.Channels, channel)
			}
		}
		cuts = append(cuts, kept)
	}
	return cuts
}

// findAncestors returns the shards that must go on before the shard id, which newestMap may list, exists.
func (r *replay) findAncestors(id uint32, newestMap *command.SlotMap) (ids []uint32) {
	slots, isKnown := newestMap.FindSlots(command.ShardID(id))
	if cut := r.findEndCut(id); cut != nil && !isKnown {
		slots, isKnown = command.SlotRange{First: command.Slot(cut.FirstSlot), Last: command.Slot(cut.LastSlot)}, true
	}
	if !isKnown {
		// It was merged again before the last increment. Its creation precedes an entry that was applied.
		return []uint32{r.findEarliestShard(id)}
	}
	for _, cut := range r.listCuts() {
		if cut.LastSlot < uint32(slots.First) || cut.FirstSlot > uint32(slots.Last) {
			continue
		}
		if merge := r.shards[cut.Shard].state.FrozenMerge; merge != nil {
			ids = append(ids, uint32(merge.Lower+merge.Upper)-cut.Shard)
		} else {
			ids = append(ids, cut.Shard)
		}
	}
	return ids
}

// findEarliestShard returns the shard whose next entry has the earliest time, or defaultID if none has one.
func (r *replay) findEarliestShard(defaultID uint32) uint32 {
	earliestID, earliestTime := defaultID, int64(LatestTime)
	for _, id := range slices.Sorted(maps.Keys(r.shards)) {
		if logs := r.pending[id]; len(logs) > 0 && len(logs[0].Entries) == 0 {
			return id
		} else if len(logs) > 0 && shardserver.PeekWallTime(logs[0].Entries[0].Data) < earliestTime {
			earliestID, earliestTime = id, shardserver.PeekWallTime(logs[0].Entries[0].Data)
		}
	}
	return earliestID
}
