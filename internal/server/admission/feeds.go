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
)

// FeedTable shares a node's feeds among credentials. The zero value is empty, and it is safe for concurrent use.
type FeedTable struct {
	mutex sync.Mutex
	feeds []*Feed
}

// Feed is an element of a FeedTable.
type Feed struct {
	CredentialID uint64
	// Cancel ends the feed, after the table has removed it. It must not block.
	Cancel func()
	// stallTime is when the send in progress counts as stalled, or 0.
	stallTime atomic.Int64
}

// BeginSend notes that the feed waits for its caller from now until EndSend.
func (f *Feed) BeginSend(now time.Duration) { f.stallTime.Store(int64(now + feedStallTimeout)) }

// EndSend undoes BeginSend.
func (f *Feed) EndSend() { f.stallTime.Store(0) }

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
		if stallTime := feed.stallTime.Load(); stallTime != 0 && stallTime <= int64(now) {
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
