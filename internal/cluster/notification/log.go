package notification

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// retentionTime bounds the age of a replica's notifications.
	retentionTime = time.Minute
	// DefaultRetentionBytes bounds their size.
	DefaultRetentionBytes = 4 << 20
)

// log holds the recent notifications of one replica.
//
// A shard applies transactions that do not conflict in any order, so the leader releases a notification only once no earlier
// one of its account can follow. An account that waits for a failed shard thus delays no other. A follower only collects.
type log struct {
	id                        uint64
	sizeBytes, retentionBytes int
	// start is the timestamp above which no notification is missing, and through the closed timestamp of the last release.
	start, through int64
	// released starts at firstOffset, and is older than pending.
	released, pending []shard.Notification
	firstOffset       uint64
}

func getSizeBytes(n *shard.Notification) int { return int(unsafe.Sizeof(*n)) + len(n.Body) }

func (l *log) addNotification(added shard.Notification) {
	l.pending, l.sizeBytes = append(l.pending, added), l.sizeBytes+getSizeBytes(&added)
}

// evictNotifications drops what is beyond the retention when the shard's clock is at clock.
func (l *log) evictNotifications(clock int64) {
	minTimestamp := clock - retentionTime.Nanoseconds()
	l.firstOffset += l.evictOldest(&l.released, minTimestamp)
	// A cursor cannot tell that a notification was evicted before its release.
	l.id += l.evictOldest(&l.pending, minTimestamp)
}

func (l *log) evictOldest(list *[]shard.Notification, minTimestamp int64) (evictedCount uint64) {
	for ; len(*list) > 0 && (l.sizeBytes > l.retentionBytes || (*list)[0].Timestamp < minTimestamp); evictedCount++ {
		oldest := &(*list)[0]
		if l.sizeBytes -= getSizeBytes(oldest); !oldest.IsSessionEnd() {
			l.start = max(l.start, oldest.Timestamp)
		}
		*oldest, *list = shard.Notification{}, (*list)[1:]
	}
	return evictedCount
}

// releaseNotifications releases those that no earlier one of their account can follow.
func (l *log) releaseNotifications(source Source) {
	l.through = source.GetClosedTimestamp()
	slices.SortStableFunc(l.pending, func(left, right shard.Notification) int {
		return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), cmp.Compare(left.TransactionID, right.TransactionID))
	})
	l.pending = slices.DeleteFunc(l.pending, func(n shard.Notification) bool {
		isFinal := n.Timestamp <= l.through || n.IsSessionEnd() || !source.HasReservations(n.Account)
		if isFinal {
			l.released = append(l.released, n)
		}
		return isFinal
	})
}

func (l *log) getEnd() cursor { return cursor{l.id, l.firstOffset + uint64(len(l.released))} }

func (l *log) isValid(c cursor) bool {
	return c.logID == l.id && c.offset >= l.firstOffset && c.offset <= l.getEnd().offset
}

// getUnread returns the released notifications from c, which is valid.
func (l *log) getUnread(c cursor) []shard.Notification { return l.released[c.offset-l.firstOffset:] }
