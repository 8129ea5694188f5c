package notification

import (
	"bytes"
	"math"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// pollInterval is the least time between two polls of one shard, in which its notifications accumulate. The polls that are
	// due start together, and so share their wakeups and their packets. journal/notifications.md compares other values.
	pollInterval = 25 * time.Millisecond
	pollTimeout  = HoldTime + time.Second
)

// poller follows the notifications of a range of slots, which one shard owns unless it has split since the last reply.
type poller struct {
	hub   *Hub
	slots command.SlotRange
	// The subscriptions up to joinedSerial have had the notifications before cursor, and so all up to through.
	joinedSerial uint64
	cursor       cursor
	through      int64

	// token identifies the last poll, which covers the subscriptions up to polledSerial. Those that join get no
	// notification up to joinTimestamp.
	token, polledSerial uint64
	joinTimestamp       int64
	isScheduled         bool
	isStopped           bool
}

// admitJoiner replaces the outstanding poll, unless that has joiners of its own and so is answered at once.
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
	h, poll := p.hub, &p.hub.scratch
	*poll = Poll{cursor: p.cursor, live: selection{p.through, poll.live.locations[:0]}, joining: selection{math.MaxInt64, poll.joining.locations[:0]}}
	for _, s := range h.subscriptions {
		if s.serial <= p.joinedSerial {
			poll.live.locations = append(poll.live.locations, s.location)
		} else if poll.joining.locations = append(poll.joining.locations, s.location); s.after != 0 {
			poll.joining.after = min(poll.joining.after, s.after)
		}
	}
	p.isScheduled, p.polledSerial, p.joinTimestamp = false, h.lastSerial, poll.joining.after
	if len(poll.joining.locations) == 0 {
		p.joinedSerial = p.polledSerial // Any later subscriptions have ended.
	}
	h.batch = poll.append(h.batch[:0])
	query := command.Command{Type: command.TypeQuery, Barrier: command.BarrierNotifications, Slot: p.slots.First, Payload: h.batch}
	const headerBytes = 32
	return routing.Call{
		Slot: query.Slot, Class: routing.ClassInteractive, Deadline: h.pollTime + pollTimeout,
		Payload: query.Append(make([]byte, 0, headerBytes+len(h.batch))), Sink: p, Token: p.token,
	}
}

// DeliverReply implements routing.Sink.
func (p *poller) DeliverReply(token uint64, status routing.Status, payload []byte) {
	payload = bytes.Clone(payload)
	p.hub.queue.Post(func() {
		if token != p.token || p.isStopped {
			return
		}
		if status == routing.StatusAnswered {
			p.handleReply(payload)
		}
		p.schedulePoll()
	})
}

// handleReply ignores a malformed payload.
func (p *poller) handleReply(payload []byte) {
	h, reader := p.hub, codec.NewReader(payload)
	header, incarnations, joining, live := readReplyHeader(&reader), codec.NewReader(reader.Section()), reader.Section(), reader.Section()
	if reader.Err() != nil {
		return
	}
	hasJoiners := p.polledSerial > p.joinedSerial
	if hasJoiners || !header.isContinuous {
		p.addGaps(&header)
	}
	p.distribute(joining, p.joinedSerial, p.polledSerial)
	p.distribute(live, 0, p.joinedSerial)
	for incarnations.Len() > 0 {
		h.endDeadSubscriptions(incarnations.Uint(), incarnations.Uint(), incarnations.Uint())
	}
	if header.lastSlot < p.slots.Last {
		p.splitSlots(&header)
	}
	p.joinedSerial, p.cursor, p.through = p.polledSerial, header.cursor, header.through
	if h.flushSubscriptions(); hasJoiners {
		h.updateProgress()
	}
}

// addGaps gives a gap to each subscription that may need a notification that the reply with header lacks.
func (p *poller) addGaps(header *replyHeader) {
	for _, s := range p.hub.subscriptions {
		var isIncomplete bool
		if s.serial <= p.joinedSerial {
			isIncomplete = !header.isContinuous && max(s.after, p.through) < header.start
		} else if s.serial <= p.polledSerial {
			isIncomplete = s.after != 0 && s.after < max(header.start, p.joinTimestamp)
		}
		if isIncomplete {
			s.addGap(p.slots)
		}
	}
}

// distribute passes the notifications of a section to the subscriptions whose serial number is above afterSerial and at most lastSerial.
func (p *poller) distribute(section []byte, afterSerial, lastSerial uint64) {
	for reader := codec.NewReader(section); reader.Len() > 0; {
		n := shard.ReadNotification(&reader)
		if n.Account == 0 {
			p.hub.endDeadSubscriptions(n.Session.Location, n.Session.Incarnation, math.MaxUint64)
			continue
		}
		if !p.slots.Contains(command.AccountSlot(n.Account)) {
			continue
		}
		for _, s := range p.hub.findSubscriptions(n.Session.Location) {
			isBeforeStart := s.after == 0 && s.serial > p.joinedSerial
			if s.serial > afterSerial && s.serial <= lastSerial && s.session == n.Session && n.Timestamp > s.after && !isBeforeStart {
				s.addNotification(&n)
			}
		}
	}
}

// splitSlots starts a poller for the slots that the shard has given up. If the reply with header is from the Log that saw
// their split, it has had all their notifications until then, and the new shard has the others.
func (p *poller) splitSlots(header *replyHeader) {
	moved := &poller{hub: p.hub, slots: command.SlotRange{First: header.lastSlot + 1, Last: p.slots.Last}, joinedSerial: p.joinedSerial, through: p.through}
	if header.split.lastSlot >= p.slots.Last {
		moved.joinedSerial, moved.through = p.polledSerial, header.split.timestamp
	}
	p.slots.Last, p.hub.pollers = header.lastSlot, append(p.hub.pollers, moved)
	moved.schedulePoll()
}
