package backup

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
)

// applyIncompleteIncrement takes an increment that follows the last with cuts, whose logs are pending, and updates
// manifest. No later increment is known to complete a cut, so an entry is applied only after those on which it depends.
// The shards are thus consistent after every step, and end at the latest consistent cut.
func (r *replay) applyIncompleteIncrement(increment *meridianv1.BackupIncrement, manifest *meridianv1.BackupManifest) error {
	if increment.EndsChain {
		return nil
	}
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		counts := indexChannelCounts(r.listCuts())
		ids := slices.DeleteFunc(slices.Collect(maps.Keys(r.shards)), func(id uint32) bool { return len(r.pending[id]) == 0 })
		loadedIDs, err := r.advanceShards(ids, func(id uint32) func(*meridianv1.LogEntry) bool {
			return func(entry *meridianv1.LogEntry) bool {
				isReady := r.hasDependencies(id, entry, counts)
				hasAdvanced = hasAdvanced || isReady
				return isReady
			}
		})
		if err != nil {
			return err
		}
		hasAdvanced = hasAdvanced || len(loadedIDs) > 0
	}
	manifest.UnavailableShards = increment.UnavailableShards
	for _, shard := range r.shards {
		manifest.EndTime = max(manifest.EndTime, shard.lastEntryTime)
	}
	return nil
}

// hasDependencies reports whether the peers of shard id have queued every message, and received every acknowledged one,
// of the packets in entry. counts is a result of indexChannelCounts.
func (r *replay) hasDependencies(id uint32, entry *meridianv1.LogEntry, counts map[[2]uint32]*meridianv1.ChannelCounts) bool {
	isReady := true
	shardserver.InspectEntry(entry.Data, func([]byte) {}, func(packet []byte) {
		source, acknowledged, number := channel.PeekPacketHeader(packet)
		if r.isRetired(uint32(source)) {
			return
		}
		peer := counts[[2]uint32{uint32(source), id}]
		isReady = isReady && acknowledged <= peer.GetReceived()
		channel.VisitMessages(packet, func([]byte) {
			isReady = isReady && number <= peer.GetQueued()
			number++
		})
	})
	return isReady
}
