package notification

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// retentionTime bounds the age of a replica's notifications.
	retentionTime = time.Minute
	// DefaultRetentionBytes bounds their size.
	DefaultRetentionBytes = 4 << 20
	// bodyGranularityBytes is the least difference between two size classes of log.bodies. Few classes stay in the CPU cache.
	bodyGranularityBytes = 64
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
	released, pending []record
	firstOffset       uint64
	bodies            *slab.Allocator[byte]
}

// record is a shard.Notification without a pointer. With one for each body, half of a node's live objects would be notifications.
type record struct {
	Session command.Session
	Account uint64
	ordering.Position
	body slab.Array
}

func (r *record) isSessionEnd() bool { return r.Account == 0 }

func (r *record) getSizeBytes() int { return int(unsafe.Sizeof(*r)) + int(r.body.Length) }

func makeLog(id uint64, retentionBytes int) log {
	return log{id: id, retentionBytes: retentionBytes, bodies: slab.NewAllocator[byte](bodyGranularityBytes)}
}

// addNotification copies added.
func (l *log) addNotification(added shard.Notification) {
	stored := record{Session: added.Session, Account: added.Account, Position: added.Position}
	if len(added.Body) > 0 {
		stored.body = l.bodies.Allocate(len(added.Body))
		stored.body.Length = int32(len(added.Body))
		copy(l.bodies.Get(stored.body), added.Body)
	}
	l.pending, l.sizeBytes = append(l.pending, stored), l.sizeBytes+stored.getSizeBytes()
}

// getNotification returns stored with a Body that is valid until its eviction.
func (l *log) getNotification(stored *record) shard.Notification {
	return shard.Notification{Session: stored.Session, Account: stored.Account, Position: stored.Position, Body: l.bodies.Get(stored.body)}
}

// evictNotifications drops what is beyond the retention when the shard's clock is at clock.
func (l *log) evictNotifications(clock int64) {
	minTimestamp := clock - retentionTime.Nanoseconds()
	l.firstOffset += l.evictOldest(&l.released, minTimestamp)
	// A cursor cannot tell that a notification was evicted before its release.
	l.id += l.evictOldest(&l.pending, minTimestamp)
}

func (l *log) evictOldest(list *[]record, minTimestamp int64) (evictedCount uint64) {
	for ; len(*list) > 0 && (l.sizeBytes > l.retentionBytes || (*list)[0].Timestamp < minTimestamp); evictedCount++ {
		oldest := &(*list)[0]
		if l.sizeBytes -= oldest.getSizeBytes(); !oldest.isSessionEnd() {
			l.start = max(l.start, oldest.Timestamp)
		}
		l.bodies.Free(oldest.body)
		*list = (*list)[1:]
	}
	return evictedCount
}

// releaseNotifications releases those that no earlier one of their account can follow.
func (l *log) releaseNotifications(source Source) {
	l.through = source.GetClosedTimestamp()
	slices.SortStableFunc(l.pending, func(left, right record) int {
		return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), cmp.Compare(left.TransactionID, right.TransactionID))
	})
	l.pending = slices.DeleteFunc(l.pending, func(n record) bool {
		isFinal := n.Timestamp <= l.through || n.isSessionEnd() || !source.HasReservations(n.Account)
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
func (l *log) getUnread(c cursor) []record { return l.released[c.offset-l.firstOffset:] }
