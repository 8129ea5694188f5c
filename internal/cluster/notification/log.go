package notification

import (
	"bytes"
	"cmp"
	"slices"
	"time"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// RetentionTime bounds the age of a replica's notifications.
	RetentionTime = time.Minute
	// DefaultRetentionBytes bounds their size.
	DefaultRetentionBytes = 4 << 20
	// HoldTime is the longest that a leader keeps a Poll for which it has nothing.
	HoldTime = time.Second
	// Beyond maxReplyBytes, a reply has notifications without their bodies, which become gaps.
	maxReplyBytes = 1 << 20
)

// Source is the state of a Log's shard. shard.Shard implements it.
type Source interface {
	Slots() command.SlotRange
	GetClosedTimestamp() int64
	HasReservations(account uint64) bool
	GetLiveIncarnations(location uint64) (revoked, opened uint64)
}

// Log holds the recent notifications of one replica. It is not safe for concurrent use.
//
// A shard applies transactions that do not conflict in any order, so the leader releases a notification only once no earlier
// one of its account can follow. An account that waits for a failed shard thus delays no other. A follower only collects.
type Log struct {
	id                        uint64
	sizeBytes, retentionBytes int
	// start is the timestamp above which no notification is missing, and through the closed timestamp of the last Release.
	start, through int64
	// released starts at firstOffset, and is older than pending.
	released, pending []shard.Notification
	firstOffset       uint64
	split             split
}

// NewLog returns an empty Log of a shard whose clock is at start. No other Log may have an ID near id.
func NewLog(id uint64, start int64, retentionBytes int) *Log {
	return &Log{id: id, start: start, retentionBytes: cmp.Or(retentionBytes, DefaultRetentionBytes)}
}

func getSizeBytes(n *shard.Notification) int { return int(unsafe.Sizeof(*n)) + len(n.Body) }

// Add copies the result of shard.Shard.TakeNotifications, and evicts what is beyond the retention at wallTime.
func (l *Log) Add(encoded []byte, wallTime int64) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		added := shard.ReadNotification(&reader)
		added.Body = bytes.Clone(added.Body)
		l.pending, l.sizeBytes = append(l.pending, added), l.sizeBytes+getSizeBytes(&added)
	}
	minTimestamp := wallTime - RetentionTime.Nanoseconds()
	l.firstOffset += l.evictOldest(&l.released, minTimestamp)
	// A cursor cannot tell that a notification was evicted before its release.
	l.id += l.evictOldest(&l.pending, minTimestamp)
}

func (l *Log) evictOldest(list *[]shard.Notification, minTimestamp int64) (evictedCount uint64) {
	for ; len(*list) > 0 && (l.sizeBytes > l.retentionBytes || (*list)[0].Timestamp < minTimestamp); evictedCount++ {
		oldest := &(*list)[0]
		l.sizeBytes, l.start = l.sizeBytes-getSizeBytes(oldest), max(l.start, oldest.Timestamp)
		*oldest, *list = shard.Notification{}, (*list)[1:]
	}
	return evictedCount
}

// HasPending reports whether a notification awaits Release.
func (l *Log) HasPending() bool { return len(l.pending) > 0 }

// RecordSplit notes that the shard has given up slots up to lastSlot to a new shard, whose Log starts at timestamp.
func (l *Log) RecordSplit(lastSlot command.Slot, timestamp int64) {
	l.split = split{lastSlot, timestamp}
}

// Release makes the notifications that no earlier one of their account can follow available to AppendReply.
func (l *Log) Release(source Source) {
	l.through = source.GetClosedTimestamp()
	slices.SortFunc(l.pending, func(left, right shard.Notification) int {
		return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), cmp.Compare(left.TransactionID, right.TransactionID))
	})
	l.pending = slices.DeleteFunc(l.pending, func(n shard.Notification) bool {
		isFinal := n.Timestamp <= l.through || n.Account == 0 || !source.HasReservations(n.Account)
		if isFinal {
			l.released = append(l.released, n)
		}
		return isFinal
	})
}

func (l *Log) getEnd() cursor { return cursor{l.id, l.firstOffset + uint64(len(l.released))} }

func (l *Log) isValid(c cursor) bool {
	return c.logID == l.id && c.offset >= l.firstOffset && c.offset <= l.getEnd().offset
}

// HasReply reports whether the reply to poll would tell more than the time. It advances the cursor of poll over what it does not select.
func (l *Log) HasReply(poll *Poll) bool {
	if len(poll.joining.locations) > 0 || !l.isValid(poll.cursor) {
		return true
	}
	for ; poll.cursor != l.getEnd(); poll.cursor.offset++ {
		if _, isSelected := slices.BinarySearch(poll.live.locations, l.released[poll.cursor.offset-l.firstOffset].Session.Location); isSelected {
			return true
		}
	}
	return false
}

// AppendReply appends the reply to poll. The shard must be unchanged since Release.
func (l *Log) AppendReply(buffer []byte, poll *Poll, source Source) []byte {
	header := replyHeader{cursor: l.getEnd(), isContinuous: l.isValid(poll.cursor), start: l.start, through: l.through, lastSlot: source.Slots().Last, split: l.split}
	limitBytes, live, unread := len(buffer)+maxReplyBytes, poll.live, l.released
	buffer = codec.AppendSection(header.append(buffer), func(buffer []byte) []byte {
		if !header.isContinuous {
			buffer = appendIncarnations(buffer, live.locations, source)
		}
		return appendIncarnations(buffer, poll.joining.locations, source)
	})
	if header.isContinuous {
		live.after, unread = 0, l.released[poll.cursor.offset-l.firstOffset:]
	}
	return live.appendSelected(poll.joining.appendSelected(buffer, l.released, limitBytes), unread, limitBytes)
}

func appendIncarnations(buffer []byte, locations []uint64, source Source) []byte {
	for _, location := range locations {
		revoked, opened := source.GetLiveIncarnations(location)
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, location), revoked), opened)
	}
	return buffer
}

// appendSelected appends a section with the selected ones of notifications.
func (s *selection) appendSelected(buffer []byte, notifications []shard.Notification, limitBytes int) []byte {
	return codec.AppendSection(buffer, func(buffer []byte) []byte {
		for index := 0; index < len(notifications) && len(s.locations) > 0; index++ {
			n := notifications[index]
			if n.Timestamp <= s.after {
				continue
			}
			if _, isSelected := slices.BinarySearch(s.locations, n.Session.Location); !isSelected {
				continue
			}
			if len(buffer) >= limitBytes {
				n.Body = nil
			}
			buffer = n.Append(buffer)
		}
		return buffer
	})
}
