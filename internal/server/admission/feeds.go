package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxFeedCount limits the feeds of one node, each of which scans every shard.
	MaxFeedCount = 32
	// A feed whose caller has read nothing for feedStallTimeout yields to any new feed.
	feedStallTimeout = 10 * time.Second
	// MaxFeedPermitCount limits the feeds of one credential that hold a large transaction.
	MaxFeedPermitCount = 4
	// oldestPermitStallTimeout replaces feedStallTimeout for a credential's oldest permit. Slow readers could otherwise
	// cancel each other's feeds indefinitely.
	oldestPermitStallTimeout = 2 * time.Minute
)

// FeedTable shares a node's feeds among credentials. The zero value is empty, and it is safe for concurrent use.
type FeedTable struct {
	mutex sync.Mutex
	feeds []*Feed
	// permitQueues has the feeds of each credential in the order of their requests. The first MaxFeedPermitCount have permits.
	permitQueues map[uint64][]*Feed
}

// Feed is an element of a FeedTable.
type Feed struct {
	CredentialID uint64
	// Cancel ends the feed. It must not block, and may be called repeatedly.
	Cancel func()
	// stallTime is when the send in progress counts as stalled, or 0.
	stallTime atomic.Int64
}

// BeginSend notes that the feed waits for its caller from now until EndSend. Another call restarts the wait.
func (f *Feed) BeginSend(now time.Duration) { f.stallTime.Store(int64(now + feedStallTimeout)) }

// EndSend undoes BeginSend.
func (f *Feed) EndSend() { f.stallTime.Store(0) }

func (f *Feed) isStalled(now time.Duration) bool {
	stallTime := f.stallTime.Load()
	return stallTime != 0 && stallTime <= int64(now)
}

// AddFeed reports whether added may run. In a full table it replaces a stalled feed, or else the newest feed of the
// credential with the most, if that has at least two more than the credential of added.
func (t *FeedTable) AddFeed(added *Feed, now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.feeds) == MaxFeedCount {
		index := t.findReplaceableFeed(added.CredentialID, now)
		if index < 0 {
			return false
		}
		t.feeds[index].Cancel()
		t.feeds = slices.Delete(t.feeds, index, index+1)
	}
	t.feeds = append(t.feeds, added)
	return true
}

func (t *FeedTable) findReplaceableFeed(credentialID uint64, now time.Duration) (foundIndex int) {
	counts := map[uint64]int{}
	for index, feed := range t.feeds {
		if feed.isStalled(now) {
			return index
		}
		counts[feed.CredentialID]++
	}
	foundIndex, minCount := -1, counts[credentialID]+2
	for index, feed := range t.feeds {
		if count := counts[feed.CredentialID]; count >= minCount {
			foundIndex, minCount = index, count
		}
	}
	return foundIndex
}

// RemoveFeed removes a feed that has ended, unless it was replaced.
func (t *FeedTable) RemoveFeed(removed *Feed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.feeds = slices.DeleteFunc(t.feeds, func(feed *Feed) bool { return feed == removed })
}

// TryAcquirePermit queues feed for a permit to hold a large transaction, unless it is queued, and reports whether it has one.
// If it has none, the stalled feeds that have its credential's permits are cancelled.
func (t *FeedTable) TryAcquirePermit(feed *Feed, now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.permitQueues[feed.CredentialID]
	if !slices.Contains(queue, feed) {
		if t.permitQueues == nil {
			t.permitQueues = map[uint64][]*Feed{}
		}
		queue = append(queue, feed)
		t.permitQueues[feed.CredentialID] = queue
	}
	if slices.Index(queue, feed) < MaxFeedPermitCount {
		return true
	}
	for index, holder := range queue[:MaxFeedPermitCount] {
		if index > 0 && holder.isStalled(now) || holder.isStalled(now+feedStallTimeout-oldestPermitStallTimeout) {
			holder.Cancel()
		}
	}
	return false
}

// ReleasePermit removes feed from the queue for permits, if it is there. It must also follow the end of feed.
func (t *FeedTable) ReleasePermit(feed *Feed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if queue := slices.DeleteFunc(t.permitQueues[feed.CredentialID], func(queued *Feed) bool { return queued == feed }); len(queue) > 0 {
		t.permitQueues[feed.CredentialID] = queue
	} else {
		delete(t.permitQueues, feed.CredentialID)
	}
}
