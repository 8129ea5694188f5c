package backup

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// A backup that catches up reads all logs at one rate in bytes, so an entry can be any number of increments ahead of one on which
// it depends, and only the last increment shows that one is missing. Logs that do not fit in memory meanwhile are read again.

const (
	// defaultMaxPendingBytes is the size of replay.pending from which only a shard without a pending log gets another.
	defaultMaxPendingBytes = 512 << 20
	// cachedIncrementCount increments stay in memory, so that shards at about the same increment share one read.
	cachedIncrementCount = 4
)

// deferredLogs locates the logs that were left out of replay.pending. Its indexes are those of RestorePoint.increments.
type deferredLogs struct {
	point           *RestorePoint
	maxPendingBytes int
	// addedCount counts the calls of replay.addIncrement.
	addedCount int
	// nextIndexes holds, for each deferred shard, the first increment that was left out. Such a shard has a pending log.
	nextIndexes map[uint32]int
	cache       []cachedIncrement
}

type cachedIncrement struct {
	index int
	logs  []*meridianv1.ShardLog
}

// addIncrement makes each log of the point's next increment pending or deferred.
func (r *replay) addIncrement(increment *meridianv1.BackupIncrement) {
	deferred := &r.deferred
	isFull := r.countPendingBytes() > deferred.maxPendingBytes
	for id, logs := range r.pending {
		if isFull && len(logs) > 0 && !deferred.hasShard(id) {
			deferred.nextIndexes[id] = deferred.addedCount
		}
	}
	for _, log := range increment.Logs {
		if !deferred.hasShard(log.Shard) && !r.isRetired(log.Shard) {
			r.pending[log.Shard] = append(r.pending[log.Shard], log)
		}
	}
	deferred.addedCount++
}

func (r *replay) countPendingBytes() (totalBytes int) {
	for _, logs := range r.pending {
		for _, log := range logs {
			totalBytes += log.SizeVT()
		}
	}
	return totalBytes
}

// loadDeferredLogs gives each deferred shard without a pending log its next one, and returns those shards.
func (r *replay) loadDeferredLogs() (ids []uint32, _ error) {
	deferred := &r.deferred
	for id := range deferred.nextIndexes {
		if len(r.pending[id]) == 0 {
			ids = append(ids, id)
		}
		for len(r.pending[id]) == 0 && deferred.hasShard(id) {
			logs, err := deferred.readLogs(deferred.nextIndexes[id])
			if err != nil {
				return nil, err
			}
			r.pending[id] = slices.DeleteFunc(slices.Clone(logs), func(log *meridianv1.ShardLog) bool { return log.Shard != id })
			if deferred.nextIndexes[id]++; deferred.nextIndexes[id] == deferred.addedCount {
				delete(deferred.nextIndexes, id)
			}
		}
	}
	return ids, nil
}

func (d *deferredLogs) hasShard(id uint32) bool {
	_, isDeferred := d.nextIndexes[id]
	return isDeferred
}

// readLogs returns the logs of all shards in the increment at index.
func (d *deferredLogs) readLogs(index int) ([]*meridianv1.ShardLog, error) {
	for _, cached := range d.cache {
		if cached.index == index {
			return cached.logs, nil
		}
	}
	increment, err := d.point.repository.readIncrement(d.point.increments[index])
	if err != nil {
		return nil, err
	}
	if len(d.cache) == cachedIncrementCount {
		d.cache = slices.Delete(d.cache, 0, 1)
	}
	d.cache = append(d.cache, cachedIncrement{index, increment.Logs})
	return increment.Logs, nil
}
