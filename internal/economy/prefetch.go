package economy

import "sync"

// prefetchGenerationBytes is the size at which the older half of a prefetchCache is dropped.
const prefetchGenerationBytes = 8 << 20

// prefetchCache holds accounts that other goroutines loaded ahead of the apply queue.
//
// An entry is used only for an account that is not resident, whose state is therefore that of the last
// completed checkpoint. So an entry is valid if its read began after that checkpoint's EndCheckpoint,
// and invalidate discards all others, including those still being read.
type prefetchCache struct {
	mutex             sync.Mutex
	invalidationCount uint64
	recent, older     map[uint64]*account
	recentBytes       int64
}

// MayBeCold reports whether Prefetch is probably worthwhile for accountID. It is safe on any goroutine.
func (e *Economy) MayBeCold(accountID uint64) bool { return !e.accounts.mayContain(accountID) }

// Prefetch loads accountID, unless it is resident, so that the apply queue need not read it. It blocks
// on Config.Rows and is safe on any goroutine.
func (e *Economy) Prefetch(accountID uint64) {
	if !e.MayBeCold(accountID) {
		return
	}
	if invalidationCount, isCached := e.prefetched.beginLoad(accountID); !isCached {
		loaded := &account{id: accountID}
		mustLoadRow(e.reader, loaded)
		e.prefetched.add(loaded, invalidationCount)
	}
}

func (c *prefetchCache) beginLoad(accountID uint64) (invalidationCount uint64, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.invalidationCount, c.recent[accountID] != nil
}

func (c *prefetchCache) add(loaded *account, invalidationCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if invalidationCount != c.invalidationCount {
		return
	}
	if c.recent == nil || c.recentBytes > prefetchGenerationBytes {
		c.older, c.recent, c.recentBytes = c.recent, map[uint64]*account{}, 0
	}
	c.recent[loaded.id] = loaded
	c.recentBytes += loaded.getSizeBytes()
}

// take removes accountID from the cache and returns it, or returns nil.
func (c *prefetchCache) take(accountID uint64) *account {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if taken := c.recent[accountID]; taken != nil {
		delete(c.recent, accountID)
		c.recentBytes -= taken.getSizeBytes()
		return taken
	}
	taken := c.older[accountID]
	delete(c.older, accountID)
	return taken
}

func (c *prefetchCache) invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.invalidationCount++
	c.recent, c.older = nil, nil
}
