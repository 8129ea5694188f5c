package economy

import "sync"

// preloadGenerationBytes is the size at which the older half of a preloadCache is dropped.
const preloadGenerationBytes = 2 << 20

// preloadEntryBytes is the size of an entry without its value.
const preloadEntryBytes = 64

// preloadCache holds the rows of accounts that other goroutines read ahead of the apply queue.
//
// An entry is used only for an account that is not resident, whose state is therefore that of the last
// completed checkpoint. So an entry is valid if its read began after that checkpoint's EndCheckpoint,
// and invalidate discards all others, including those still being read.
type preloadCache struct {
	mutex             sync.Mutex
	invalidationCount uint64
	recent, older     map[uint64][]byte
	recentBytes       int64
}

// MayNeedLoad reports whether PreloadAccount is probably worthwhile for accountID. It is safe on any goroutine.
func (e *Economy) MayNeedLoad(accountID uint64) bool { return !e.accounts.mayContain(accountID) }

// PreloadAccount loads accountID, unless it is resident, so that the apply queue need not read it. It blocks
// on Config.Rows and is safe on any goroutine.
func (e *Economy) PreloadAccount(accountID uint64) {
	if !e.MayNeedLoad(accountID) {
		return
	}
	if invalidationCount, isCached := e.preloaded.beginLoad(accountID); !isCached {
		value, _ := e.reader.Get(appendAccountKey(nil, accountID), nil)
		e.preloaded.add(accountID, value, invalidationCount)
	}
}

func (c *preloadCache) beginLoad(accountID uint64) (invalidationCount uint64, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCached = c.recent[accountID]
	return c.invalidationCount, isCached
}

func (c *preloadCache) add(accountID uint64, value []byte, invalidationCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if invalidationCount != c.invalidationCount {
		return
	}
	if c.recent == nil || c.recentBytes > preloadGenerationBytes {
		c.older, c.recent, c.recentBytes = c.recent, map[uint64][]byte{}, 0
	}
	c.recent[accountID] = value
	c.recentBytes += preloadEntryBytes + int64(len(value))
}

// take removes accountID from the cache and returns its row, which is empty if none is stored.
func (c *preloadCache) take(accountID uint64) (value []byte, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value, isCached = c.recent[accountID]; isCached {
		delete(c.recent, accountID)
		c.recentBytes -= preloadEntryBytes + int64(len(value))
		return value, true
	}
	value, isCached = c.older[accountID]
	delete(c.older, accountID)
	return value, isCached
}

func (c *preloadCache) invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.invalidationCount++
	c.recent, c.older = nil, nil
}
