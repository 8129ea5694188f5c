// Package notification carries the shards' notifications to the sessions that have subscribed.
//
// Each replica keeps its shard's recent notifications in a Publisher. The Hub of each node that has subscribers keeps one
// poll outstanding at each shard's leader. The leader selects by a cached filter of the node's locations, which has a fixed
// size, so neither a poll nor its work grows with the number of subscriptions. A leader keeps nothing that a poll cannot
// rebuild: one that is lost, or that reaches a new leader, is repeated. journal/design/notifications.md has the alternatives.
package notification

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// cursor is a position in the released notifications of one log.
type cursor struct{ logID, offset uint64 }

// selection asks for the notifications of locations, which is in ascending order, that have a timestamp above after.
type selection struct {
	after     int64
	locations []uint64
}

// poll asks a shard's leader for notifications. It is the payload of a command with command.BarrierNotifications.
type poll struct {
	// cursor is that of the previous reply. If it is valid, it takes the place of live.after.
	cursor cursor
	// filterID is that of the previous reply, and takes the place of live.locations. With 0, the leader builds a new filter.
	filterID uint64
	// revocationCount is the number of the shard's revoked credentials that earlier replies have listed.
	revocationCount uint64
	// live has the subscriptions that the previous reply covered, and joining the others.
	live, joining selection
}

func (p *poll) append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendFixed64(p.cursor.append(buffer), p.filterID), p.revocationCount)
	return p.joining.append(p.live.append(buffer))
}

func decodePoll(payload []byte) (poll, error) {
	reader := codec.NewReader(payload)
	decoded := poll{
		cursor: readCursor(&reader), filterID: reader.Fixed64(), revocationCount: reader.Uint(), live: readSelection(&reader), joining: readSelection(&reader),
	}
	return decoded, reader.Err()
}

func (c cursor) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendFixed64(buffer, c.logID), c.offset)
}

func readCursor(reader *codec.Reader) cursor { return cursor{reader.Fixed64(), reader.Uint()} }

func (s *selection) append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, s.after), uint64(len(s.locations)))
	var previous uint64
	for _, location := range s.locations {
		buffer, previous = codec.AppendUint(buffer, location-previous), location
	}
	return buffer
}

func readSelection(reader *codec.Reader) selection {
	decoded := selection{after: reader.Int()}
	var location uint64
	for range reader.Count() {
		location += reader.Uint()
		decoded.locations = append(decoded.locations, location)
	}
	return decoded
}

// replyHeader starts the reply to a poll. Three sections follow: the bounds of the live incarnations of the poll's locations
// that belong to the shard, and the notifications of poll.joining and of poll.live. The rest is the IDs of the
// revoked credentials beyond poll.revocationCount.
type replyHeader struct {
	// filterID is 0 if the poll must be repeated with its locations. The reply then has nothing else.
	filterID uint64
	cursor   cursor
	// isContinuous is true if the cursor of the poll was valid.
	isContinuous bool
	// The log has every notification with a timestamp above start. It has released all up to through.
	start, through int64
	lastSlot       command.Slot
	split          split
}

// split is the last split that a log has seen: its shard gave up slots up to lastSlot, when its clock was at timestamp.
type split struct {
	lastSlot  command.Slot
	timestamp int64
}

func (h *replyHeader) append(buffer []byte) []byte {
	buffer = codec.AppendBool(h.cursor.append(codec.AppendFixed64(buffer, h.filterID)), h.isContinuous)
	buffer = codec.AppendInt(codec.AppendInt(buffer, h.start), h.through)
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, uint64(h.lastSlot)), uint64(h.split.lastSlot)), h.split.timestamp)
}

func readReplyHeader(reader *codec.Reader) replyHeader {
	return replyHeader{
		filterID: reader.Fixed64(), cursor: readCursor(reader), isContinuous: reader.Bool(), start: reader.Int(), through: reader.Int(),
		lastSlot: command.Slot(reader.Uint()), split: split{command.Slot(reader.Uint()), reader.Int()},
	}
}

// appendNotification omits the transaction ID, which only the log needs.
func appendNotification(buffer []byte, n *shard.Notification) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, n.Session.Location), n.Session.Incarnation), n.Account)
	return codec.AppendBytes(codec.AppendFixed64(buffer, uint64(n.Timestamp)), n.Body)
}

// readNotification returns a notification whose Body aliases the data of reader.
func readNotification(reader *codec.Reader) shard.Notification {
	n := shard.Notification{Session: command.Session{Location: reader.Uint(), Incarnation: reader.Uint()}, Account: reader.Uint()}
	n.Timestamp, n.Body = int64(reader.Fixed64()), reader.Bytes()
	return n
}
