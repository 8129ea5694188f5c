package notification

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// pollInterval is the least time between two polls of one shard, in which its notifications accumulate. The polls that are
	// due start together, and so share their wakeups and their packets. journal/design/notifications.md compares other values.
	pollInterval = 25 * time.Millisecond
	pollTimeout  = 2 * holdTime
	// pollRetryDelay follows a poll that has failed, because the next may list all locations.
	pollRetryDelay = 4 * pollInterval
)

// poller follows the notifications of a range of slots, which one shard owns unless it has split since the last reply. After a
// merge that shard has more.
type poller struct {
	hub   *Hub
	slots command.SlotRange
	// The subscriptions up to joinedSerial have had the notifications before cursor, and so all up to through. The
	// leader's filter filterID has their locations, unless that is 0.
	joinedSerial uint64
	cursor       cursor
	through      int64
	filterID     uint64
	// filterGeneration is the Hub's at the last poll.
	filterGeneration uint64
	// revocationCount is that of the next poll.
	revocationCount uint64

	// token identifies the last poll, which covers the subscriptions up to polledSerial. Those that join get no
	// notification up to joinTimestamp.
	token, polledSerial uint64
	joinTimestamp       int64
	isScheduled         bool
	isStopped           bool
}

// admitJoiner replaces the outstanding poll, unless that has joiners of its own and so is not held.
func (p *poller) admitJoiner() {
	if p.polledSerial == p.joinedSerial {
		p.schedulePoll()
	}
}

// schedulePoll gives up the outstanding poll, and sends another.
func (p *poller) schedulePoll() {
	h := p.hub
	if p.isScheduled {
		return
	}
	p.isScheduled = true
	p.token++
	if h.duePollers = append(h.duePollers, p); len(h.duePollers) == 1 {
		h.queue.PostAfter(max(0, h.pollTime+pollInterval-h.runtime.MonotonicTime()), h.sendPolls)
	}
}

func (h *Hub) sendPolls() {
	h.pollTime = h.runtime.MonotonicTime()
	if len(h.unconfirmed) > 0 {
		h.updateProgress()
	}
	calls := make([]routing.Call, 0, len(h.duePollers))
	for _, p := range h.duePollers {
		if !p.isStopped {
			calls = append(calls, p.buildPoll())
		}
	}
	h.duePollers = h.duePollers[:0]
	h.cluster.Submit(calls)
}

func (p *poller) buildPoll() routing.Call {
	h := p.hub
	if p.filterGeneration != h.filterGeneration {
		p.filterID, p.filterGeneration = 0, h.filterGeneration
	}
	joiners := h.subscriptions.listBetween(p.joinedSerial, math.MaxUint64)
	built := poll{
		cursor: p.cursor, filterID: p.filterID, revocationCount: p.revocationCount,
		live: selection{after: p.through}, joining: selection{math.MaxInt64, listLocations(joiners)},
	}
	if p.filterID == 0 {
		built.live.locations = listLocations(h.subscriptions.listBetween(0, p.joinedSerial))
	}
	for _, s := range joiners {
		if s.after != 0 && !s.isEnded() {
			built.joining.after = min(built.joining.after, s.after)
		}
	}
	p.isScheduled, p.polledSerial, p.joinTimestamp = false, h.subscriptions.lastSerial, built.joining.after
	if len(built.joining.locations) == 0 {
		p.joinedSerial = p.polledSerial // Any later subscriptions have ended.
	}
	h.scratch = built.append(h.scratch[:0])
	query := command.Command{Type: command.TypeQuery, Barrier: command.BarrierNotifications, Slot: p.slots.First, Payload: h.scratch}
	const headerBytes = 32
	return routing.Call{
		Slot: query.Slot, Class: routing.ClassInteractive, Deadline: h.pollTime + pollTimeout,
		Payload: query.Append(make([]byte, 0, headerBytes+len(h.scratch))), Sink: p, Token: p.token,
	}
}

// listLocations returns, in ascending order, the locations of those of subscriptions that have not ended.
func listLocations(subscriptions []*subscription) (locations []uint64) {
	for _, s := range subscriptions {
		if !s.isEnded() {
			locations = append(locations, s.session.Location)
		}
	}
	slices.Sort(locations)
	return slices.Compact(locations)
}

// DeliverReply implements routing.Sink.
func (p *poller) DeliverReply(token uint64, status routing.Status, payload []byte) {
	payload = bytes.Clone(payload)
	task := func() {
		if token != p.token || p.isStopped {
			return
		}
		if status == routing.StatusAnswered {
			p.handleReply(payload)
		}
		p.schedulePoll()
	}
	if status == routing.StatusAnswered {
		p.hub.queue.Post(task)
	} else {
		p.hub.queue.PostAfter(pollRetryDelay, task)
	}
}

func (p *poller) handleReply(payload []byte) {
	h, reader := p.hub, codec.NewReader(payload)
	header, incarnations, joining, live := readReplyHeader(&reader), codec.NewReader(reader.Section()), reader.Section(), reader.Section()
	if p.filterID = header.filterID; header.filterID == 0 || reader.Err() != nil {
		p.filterID = 0
		return
	}
	p.revocationCount += h.revokeCredentials(&reader)
	p.addGaps(&header)
	p.distributeNotifications(joining, p.joinedSerial, p.polledSerial)
	p.distributeNotifications(live, 0, p.joinedSerial)
	for incarnations.Len() > 0 {
		h.endDeadSubscriptions(incarnations.Uint(), incarnations.Uint(), incarnations.Uint(), p.polledSerial)
	}
	if header.lastSlot < p.slots.Last {
		p.splitSlots(&header)
	}
	p.joinedSerial, p.cursor, p.through = p.polledSerial, header.cursor, header.through
	if header.lastSlot > p.slots.Last {
		p.joinNextPoller(&header)
	}
	h.flushSubscriptions()
}

// addGaps gives a gap to each subscription that may need a notification that the reply with header lacks.
func (p *poller) addGaps(header *replyHeader) {
	if !header.isContinuous && p.through < header.start {
		for _, s := range p.hub.subscriptions.listBetween(0, p.joinedSerial) {
			if s.after < header.start {
				s.addGap(p.slots)
			}
		}
	}
	for _, s := range p.hub.subscriptions.listBetween(p.joinedSerial, p.polledSerial) {
		if s.after != 0 && s.after < max(header.start, p.joinTimestamp) {
			s.addGap(p.slots)
		} else if latest := max(header.through, p.hub.runtime.WallTime()); s.after > latest+retentionTime.Nanoseconds() {
			// No subscription has had that resume timestamp, and this one would get nothing until then.
			s.end(&meridianv1.Error{
				Code: meridianv1.Code_CODE_INVALID_ARGUMENT, Message: fmt.Sprintf("subscribe.resume_timestamp is %d, but the ledger is at %d", s.after, latest),
			})
		}
	}
}

// distributeNotifications passes those of a section to the subscriptions whose serial number is above afterSerial and at most lastSerial.
func (p *poller) distributeNotifications(section []byte, afterSerial, lastSerial uint64) {
	for reader := codec.NewReader(section); reader.Len() > 0; {
		n := readNotification(&reader)
		if n.IsSessionEnd() {
			p.hub.endDeadSubscriptions(n.Session.Location, n.Session.Incarnation, math.MaxUint64, math.MaxUint64)
			continue
		}
		if !p.slots.Contains(command.AccountSlot(n.Account)) {
			continue
		}
		for _, s := range p.hub.subscriptions.byLocation[n.Session.Location] {
			isBeforeStart := s.after == 0 && s.serial > p.joinedSerial
			if s.serial > afterSerial && s.serial <= lastSerial && s.session == n.Session && n.Timestamp > s.after && !isBeforeStart {
				s.addNotification(&n)
			}
		}
	}
}

// splitSlots starts a poller for the slots that the shard has given up. If the reply with header is from the log that saw
// their split, it has had all their notifications until then, and the new shard has the others.
func (p *poller) splitSlots(header *replyHeader) {
	moved := &poller{hub: p.hub, slots: command.SlotRange{First: header.lastSlot + 1, Last: p.slots.Last}, joinedSerial: p.joinedSerial, through: p.through}
	if header.split.lastSlot >= p.slots.Last {
		moved.joinedSerial, moved.through = p.polledSerial, header.split.timestamp
	}
	p.slots.Last, p.hub.pollers = header.lastSlot, append(p.hub.pollers, moved)
	moved.schedulePoll()
}
