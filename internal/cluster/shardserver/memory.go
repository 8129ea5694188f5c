package shardserver

import "sync/atomic"

// MemoryPool lets a replica whose state is larger than its even share of a node's memory use what the
// other replicas leave. It is safe for concurrent use.
type MemoryPool struct {
	limitBytes int64
	freeBytes  atomic.Int64
	// pinnedBytes is the size of the replicas' changes that no checkpoint has stored, which cannot be evicted.
	pinnedBytes atomic.Int64
}

// NewMemoryPool returns a pool for limitBytes of resident accounts and books.
func NewMemoryPool(limitBytes int64) *MemoryPool {
	pool := &MemoryPool{limitBytes: limitBytes}
	pool.freeBytes.Store(limitBytes)
	return pool
}

// memoryClaim is one replica's part of a MemoryPool, which may be nil.
type memoryClaim struct {
	pool                    *MemoryPool
	takenBytes, pinnedBytes int64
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

// updatePinnedBytes records the replica's part of MemoryPool.pinnedBytes, and reports whether the total exceeds the pool.
func (l *memoryClaim) updatePinnedBytes(pinnedBytes, shareBytes int64) (isPoolExceeded bool) {
	if l.pool == nil {
		return false
	}
	if change := pinnedBytes - l.pinnedBytes; max(change, -change) > shareBytes/claimStepDivisor {
		l.pool.pinnedBytes.Add(change)
		l.pinnedBytes = pinnedBytes
	}
	return l.pool.pinnedBytes.Load() > l.pool.limitBytes
}

func (l *memoryClaim) release() {
	if l.pool != nil {
		l.pool.freeBytes.Add(l.takenBytes)
		l.pool.pinnedBytes.Add(-l.pinnedBytes)
	}
	*l = memoryClaim{}
}
