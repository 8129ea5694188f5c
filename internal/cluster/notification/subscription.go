package notification

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// notificationsField is the number of NotificationBatch.notifications.
	notificationsField = 3
	// maxIdleOutputBytes is the most capacity that a subscription keeps between replies.
	maxIdleOutputBytes = 1 << 10
	// unknownTimestamp is the resume timestamp of a new subscription that some shard has not confirmed.
	unknownTimestamp = 1
)

// subscription is one session on one stream.
type subscription struct {
	hub     *Hub
	stream  Stream
	session command.Session
	// id is the subscriber's Subscribe.subscription_id, and serial the Hub's number.
	id, serial uint64
	// after is the timestamp up to which the subscriber needs nothing. For a new subscription it is 0 until the confirmation.
	after int64
	// sentTimestamp is the last resume timestamp that the stream got.
	sentTimestamp int64

	// token identifies the Subscribe, which has its response once isConfirmed is set.
	token                uint64
	confirmationDeadline time.Duration
	isConfirmed          bool

	// isFull is what the stream reported when the present task touched the subscription.
	isTouched, isFull bool
	// output holds encoded elements of NotificationBatch.notifications.
	output []byte
	// gaps is nil, or has the slots that the stream must be told of before any further notification.
	gaps *slotSet
	// failure ends the subscription. The stream is not told if isSuperseded.
	failure      *meridianv1.Error
	isSuperseded bool
}

// touch has the subscription flushed at the end of the task.
func (s *subscription) touch() {
	if !s.isTouched {
		s.isTouched, s.isFull, s.hub.touched = true, s.stream.IsFull(), append(s.hub.touched, s)
	}
}

func (s *subscription) addNotification(n *shard.Notification) {
	if s.isEnded() {
		return
	}
	if s.touch(); s.isFull || len(n.Body) == 0 {
		slot := command.AccountSlot(n.Account)
		s.addGap(command.SlotRange{First: slot, Last: slot})
		return
	}
	s.output = protowire.AppendBytes(protowire.AppendTag(s.output, notificationsField, protowire.BytesType), n.Body)
	s.hub.notificationCount.Add(1)
}

func (s *subscription) addGap(slots command.SlotRange) {
	if s.isEnded() {
		return
	}
	if s.touch(); s.gaps == nil {
		s.gaps = new(slotSet)
	}
	s.gaps.addRange(slots)
}

func (s *subscription) end(failure *meridianv1.Error) {
	if !s.isEnded() {
		s.touch()
		s.failure = failure
	}
}

func (s *subscription) isEnded() bool { return s.failure != nil }

// confirm answers the Subscribe. The response may overtake batches, so it does not advance a resumed subscription's timestamp.
func (s *subscription) confirm() {
	if s.after == 0 {
		s.after = max(s.getResumeTimestamp(), unknownTimestamp)
	}
	s.isConfirmed, s.sentTimestamp = true, s.after
	s.stream.RespondToSubscribe(s.token, &meridianv1.Response{Timestamp: s.after})
}

func (s *subscription) getResumeTimestamp() int64 {
	if s.serial > s.hub.joinedSerial {
		return s.after
	}
	return max(s.after, s.hub.through)
}

// flush passes what the task has added to the stream.
func (s *subscription) flush() {
	s.isTouched = false
	if s.isEnded() && !s.isConfirmed {
		s.stream.RespondToSubscribe(s.token, &meridianv1.Response{Error: s.failure})
		return
	}
	if s.isSuperseded || s.isFull && !s.isEnded() {
		return
	}
	batch := meridianv1.NotificationBatch{
		Session:        &meridianv1.Session{Location: s.session.Location, Incarnation: s.session.Incarnation},
		SubscriptionId: s.id, Error: s.failure,
	}
	if s.gaps != nil {
		batch.Gaps, s.gaps = s.gaps.listRanges(), nil
		s.hub.gapCount.Add(1)
	}
	if timestamp := s.getResumeTimestamp(); s.isConfirmed && timestamp > s.sentTimestamp {
		batch.ResumeTimestamp, s.sentTimestamp = timestamp, timestamp
	}
	if isUrgent := len(s.output) > 0 || batch.Gaps != nil || s.isEnded(); isUrgent || batch.ResumeTimestamp != 0 {
		s.hub.scratch = append(codec.AppendProto(s.hub.scratch[:0], &batch), s.output...)
		s.stream.PushBatch(s.hub.scratch, isUrgent)
	}
	if s.output = s.output[:0]; cap(s.output) > maxIdleOutputBytes {
		s.output = nil
	}
}

// slotSet has a bit for each slot.
type slotSet [command.SlotCount / 64]uint64

func (s *slotSet) addRange(slots command.SlotRange) {
	for slot := int(slots.First); slot <= int(slots.Last); slot++ {
		s[slot/64] |= 1 << (slot % 64)
	}
}

func (s *slotSet) listRanges() (ranges []*meridianv1.SlotRange) {
	for slot := range uint32(command.SlotCount) {
		switch last := len(ranges) - 1; {
		case s[slot/64]&(1<<(slot%64)) == 0:
		case last >= 0 && ranges[last].Last == slot-1:
			ranges[last].Last = slot
		default:
			ranges = append(ranges, &meridianv1.SlotRange{First: slot, Last: slot})
		}
	}
	return ranges
}
