// Package notification carries the shards' notifications to the sessions that have subscribed.
//
// Each replica keeps its shard's recent notifications in a Log. The Hub of each node that has subscribers keeps one Poll
// outstanding at each shard's leader. A Poll names all that it needs, so a leader has no state of its subscribers, and a Poll that
// is lost, or that reaches a new leader, is simply repeated. journal/notifications.md has the alternatives.
package notification

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// cursor is a position in the released notifications of one Log.
type cursor struct{ logID, offset uint64 }

// selection asks for the notifications of locations, which is in ascending order, that have a timestamp above after.
type selection struct {
	after     int64
	locations []uint64
}

// Poll asks a shard's leader for notifications.
type Poll struct {
	// cursor is that of the previous reply. If it is valid, it takes the place of live.after.
	cursor cursor
	// live has the subscriptions that the previous reply covered, and joining the others.
	live, joining selection
}

func (p *Poll) append(buffer []byte) []byte {
	return p.joining.append(p.live.append(p.cursor.append(buffer)))
}

// Decode replaces p with the payload of a command with command.BarrierNotifications, and reuses its memory.
func (p *Poll) Decode(payload []byte) error {
	reader := codec.NewReader(payload)
	p.cursor = readCursor(&reader)
	p.live.read(&reader)
	p.joining.read(&reader)
	return reader.Err()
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

func (s *selection) read(reader *codec.Reader) {
	s.after, s.locations = reader.Int(), s.locations[:0]
	var location uint64
	for range reader.Count() {
		location += reader.Uint()
		s.locations = append(s.locations, location)
	}
}

// replyHeader starts the reply to a Poll. Three sections follow: the bounds of some locations' live incarnations, and the
// encoded shard.Notification values of Poll.joining and of Poll.live.
type replyHeader struct {
	cursor cursor
	// isContinuous is true if the cursor of the Poll was valid.
	isContinuous bool
	// The Log has every notification with a timestamp above start. It has released all up to through.
	start, through int64
	lastSlot       command.Slot
	split          split
}

// split is the last split that a Log has seen: its shard gave up slots up to lastSlot, when its clock was at timestamp.
type split struct {
	lastSlot  command.Slot
	timestamp int64
}

func (h *replyHeader) append(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendBool(h.cursor.append(buffer), h.isContinuous), h.start), h.through)
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, uint64(h.lastSlot)), uint64(h.split.lastSlot)), h.split.timestamp)
}

func readReplyHeader(reader *codec.Reader) replyHeader {
	return replyHeader{
		cursor: readCursor(reader), isContinuous: reader.Bool(), start: reader.Int(), through: reader.Int(),
		lastSlot: command.Slot(reader.Uint()), split: split{command.Slot(reader.Uint()), reader.Int()},
	}
}
