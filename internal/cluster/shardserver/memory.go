package shardserver

import "sync/atomic"

// MemoryPool lets a replica whose state is larger than its even share of a node's memory use what the
// other replicas leave. It is safe for concurrent use.
type MemoryPool struct {
	limitBytes int64
	freeBytes  atomic.Int64
	// pinnedBytes is the size of the replicas' changes that no checkpoint has stored, which cannot be evicted.
	pinnedBytes atomic.Int64
	// coldDirtyBytes and coldBytes are the sums of the replicas' coldUsage.
	coldDirtyBytes, coldBytes atomic.Int64
}

// NewMemoryPool returns a pool for limitBytes of resident accounts and books.
func NewMemoryPool(limitBytes int64) *MemoryPool {
	pool := &MemoryPool{limitBytes: limitBytes}
	pool.freeBytes.Store(limitBytes)
	return pool
}

// memoryClaim is one replica's part of a MemoryPool, which may be nil.
type memoryClaim struct {
	pool *MemoryPool
	// reserveBytes is Options.LeasedReserveBytes.
	reserveBytes            int64
	takenBytes, pinnedBytes int64
	cold                    coldUsage
}

// coldUsage is the memory that only checkpoints keep resident: see shard.Shard.GetColdBytes.
type coldUsage struct {
	// totalBytes is dirtyBytes and the part of the checkpoint in progress, with its encoded copy.
	dirtyBytes, totalBytes int64
}

// claimStepDivisor divides the share to give the change in size below which a replica does not write to the pool.
const claimStepDivisor = 256

// updateLimit records residentBytes and returns the replica's limit: at least shareBytes, and more
// while the pool has room. So when the pool is full, the replicas that are above their share evict.
func (l *memoryClaim) updateLimit(residentBytes, shareBytes int64) (limitBytes int64) {
	if l.pool == nil {
		return shareBytes
	}
	if change := residentBytes - l.takenBytes; max(change, -change) > shareBytes/claimStepDivisor {
		l.pool.freeBytes.Add(-change)
		l.takenBytes = residentBytes
	}
	return max(shareBytes, l.takenBytes+l.pool.freeBytes.Load())
}

// getLeasedLimit is the result of the last updateLimit for a pool that includes the reserve.
func (l *memoryClaim) getLeasedLimit(shareBytes int64) (limitBytes int64) {
	if l.pool == nil {
		return shareBytes
	}
	reserveShareBytes := int64(float64(l.reserveBytes) * float64(shareBytes) / float64(l.pool.limitBytes))
	return max(shareBytes+reserveShareBytes, l.takenBytes+l.pool.freeBytes.Load()+l.reserveBytes)
}

// updatePinnedBytes records the replica's part of MemoryPool.pinnedBytes, and reports whether the total exceeds the pool and the reserve.
func (l *memoryClaim) updatePinnedBytes(pinnedBytes, shareBytes int64) (isPoolExceeded bool) {
	if l.pool == nil {
		return false
	}
	return updateTotal(&l.pool.pinnedBytes, &l.pinnedBytes, pinnedBytes, shareBytes) > l.pool.limitBytes+l.reserveBytes
}

// updateColdUsage records the replica's usage, and returns that of all replicas with its limit.
func (l *memoryClaim) updateColdUsage(usage coldUsage, shareBytes int64) (total coldUsage, limitBytes int64) {
	if l.pool == nil {
		return usage, max(shareBytes, minColdLimitBytes)
	}
	return coldUsage{
		updateTotal(&l.pool.coldDirtyBytes, &l.cold.dirtyBytes, usage.dirtyBytes, shareBytes),
		updateTotal(&l.pool.coldBytes, &l.cold.totalBytes, usage.totalBytes, shareBytes),
	}, max(l.pool.limitBytes, minColdLimitBytes)
}

// updateTotal replaces a replica's part of total with sizeBytes, unless the change is small, and returns the total.
func updateTotal(total *atomic.Int64, part *int64, sizeBytes, shareBytes int64) int64 {
	change := sizeBytes - *part
	if max(change, -change) <= shareBytes/claimStepDivisor {
		return total.Load()
	}
	*part = sizeBytes
	return total.Add(change)
}

func (l *memoryClaim) release() {
	if l.pool != nil {
		l.pool.freeBytes.Add(l.takenBytes)
		l.pool.pinnedBytes.Add(-l.pinnedBytes)
		l.pool.coldDirtyBytes.Add(-l.cold.dirtyBytes)
		l.pool.coldBytes.Add(-l.cold.totalBytes)
	}
	*l = memoryClaim{}
}

// memoryPressure says which inputs a leader keeps out of its log. Each level includes those before it.
type memoryPressure int32

const (
	pressureNone memoryPressure = iota
	// pressureBulk defers the bulk calls without a session.
	pressureBulk
	// pressureCold also defers the other actions without a session, and wide calls, of the credentials that send many.
	pressureCold
	// pressureFull stops everything but session calls and the leader's own inputs, until its checkpoint ends. It is the
	// limit for online players, and for the transactions of leaders on other nodes, which see the shard as slow.
	pressureFull
)

// The percentages of the pool at which the cold memory of a node's replicas requests checkpoints, ends their pacing, and sets
// a memoryPressure. The first counts only coldUsage.dirtyBytes. journal/design/cold-memory.md has the reasons.
const (
	checkpointPercent   = 30
	urgentPercent       = 50
	coldPressurePercent = 70
	fullPressurePercent = 110
	// minColdLimitBytes replaces a smaller pool, which one call could fill.
	minColdLimitBytes = 1 << 20
)

// A replica also requests a checkpoint when all its changes and their expected batch exceed dirtyLimitPercent of its limit.
// The batch is at least minBatchFraction of the changes, as for items without attributes.
const (
	dirtyLimitPercent = 112
	minBatchFraction  = 0.2
)

// A follower above its memory limit writes minForcedStepCount steps of its checkpoint after each entry, and one more for each
// entryBytesPerForcedStep. A step has about 192 KiB of rows, so the checkpoint outpaces an import several times.
const (
	minForcedStepCount      = 2
	entryBytesPerForcedStep = 32 << 10
)

// limitMemory sets the shard's memory limit, and keeps the changes that cannot be evicted within it. entryBytes is the
// size of the entry that was just executed.
//
// The node's followers stand in for those of this shard and for the other shards, whose memory a leader does not see.
func (s *Server) limitMemory(entryBytes int) {
	residentBytes, dirtyBytes, checkpointBytes := s.shard.GetMemoryUsage()
	active, shareBytes := s.checkpoints.active, s.memoryLimitBytes
	s.shard.SetMemoryLimit(s.memoryClaim.updateLimit(residentBytes, shareBytes))
	// Cold memory has limits of its own, so the changes that reach this one are those of online players and busy accounts.
	limitBytes := s.memoryClaim.getLeasedLimit(shareBytes)
	s.shard.SetLeasedMemoryLimit(limitBytes)
	// The sum counts a row twice if it has changed again during its checkpoint, as most of the players' rows do.
	pinnedBytes := min(dirtyBytes+checkpointBytes, residentBytes/16*15)
	isOverLimit, isNodeOverLimit := pinnedBytes > limitBytes, s.memoryClaim.updatePinnedBytes(pinnedBytes, shareBytes)
	cold := s.getColdUsage()
	nodeCold, poolBytes := s.memoryClaim.updateColdUsage(cold, shareBytes)

	pressure := pressureNone
	switch {
	case active != nil && exceedsPercent(nodeCold.totalBytes, poolBytes, fullPressurePercent) && cold.totalBytes > shareBytes:
		pressure = pressureFull
	case exceedsPercent(nodeCold.totalBytes, poolBytes, coldPressurePercent):
		pressure = pressureCold
	case isOverLimit || isNodeOverLimit:
		pressure = pressureBulk
	}
	if s.proposer.deferred.pressure.Store(int32(pressure)); pressure != pressureNone || exceedsPercent(nodeCold.totalBytes, poolBytes, urgentPercent) {
		active.endPacing()
	}
	if pressure >= pressureCold && s.backup != nil {
		// Its checkpoint would wait for the command's next step, and calls now wait for that checkpoint.
		s.backup.writeRows()
	}
	if isOverLimit && active != nil && s.leadership == 0 {
		// A follower cannot hold back its input, and with a backlog its checkpoint gets only one step for each batch.
		for range minForcedStepCount + entryBytes/entryBytesPerForcedStep {
			s.writeCheckpointStep(active)
		}
	}
	hasColdExcess := exceedsPercent(nodeCold.dirtyBytes, poolBytes, checkpointPercent) && exceedsPercent(cold.dirtyBytes, shareBytes, checkpointPercent)
	batchBytes := int64(float64(dirtyBytes) * max(s.checkpoints.batchFraction, minBatchFraction))
	if (hasColdExcess || exceedsPercent(dirtyBytes+batchBytes, limitBytes, dirtyLimitPercent)) && !s.checkpoints.isRequested && active == nil {
		s.checkpoints.isRequested = true
		s.group.RequestCheckpoint()
	}
}

func exceedsPercent(sizeBytes, limitBytes, percent int64) bool {
	return sizeBytes > limitBytes*percent/100
}

func (s *Server) getColdUsage() coldUsage {
	dirtyBytes, checkpointBytes := s.shard.GetColdBytes()
	if active := s.checkpoints.active; active != nil {
		// The batch also has the rows of the online players.
		checkpointBytes += min(checkpointBytes, active.batchBytes)
	}
	return coldUsage{dirtyBytes, dirtyBytes + checkpointBytes}
}
