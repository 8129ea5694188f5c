package notification

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// holdTime is the longest that a leader keeps a poll for which it has nothing.
	holdTime = time.Second
	// filterLifetime is how long a leader keeps a filter that no poll has named.
	filterLifetime = 2 * pollTimeout
	// Beyond maxReplyBytes, a reply has notifications without their bodies, which become gaps.
	maxReplyBytes = 1 << 20
	// filterHashBits sizes a filter at 8 KiB. With 100,000 subscriptions in the cluster, a notification then reaches
	// on average at most 1.5 nodes that do not need it, however many nodes there are.
	filterHashBits = 16
)

// Source is the state of a Publisher's shard. shard.Shard implements it.
type Source interface {
	Slots() command.SlotRange
	Clock() int64
	GetClosedTimestamp() int64
	HasReservations(account uint64) bool
	GetLiveIncarnations(location uint64) (ended, opened uint64)
	ListRevokedCredentials() []uint64
}

// ReplyFunc answers call. payload is valid only during the call.
type ReplyFunc func(call routing.Call, status routing.Status, payload []byte)

// Publisher collects the notifications of one replica, and answers the polls while it leads. It is not safe for concurrent use.
type Publisher struct {
	runtime platform.Runtime
	source  Source
	log     log
	// isReleased is true if the shard has not changed since the log's last release.
	isReleased bool
	split      split
	filters    map[uint64]*locationFilter
	polls      []waitingPoll
	reply      []byte
}

// locationFilter has a bit for the hash of each location that a node has subscribed.
type locationFilter struct {
	words   [1 << filterHashBits / 64]uint64
	useTime time.Duration
}

func hashLocation(location uint64) uint64 {
	return location * 0x9E3779B97F4A7C15 >> (64 - filterHashBits)
}

func (f *locationFilter) addLocations(locations []uint64) {
	for _, location := range locations {
		f.words[hashLocation(location)/64] |= 1 << (hashLocation(location) % 64)
	}
}

func (f *locationFilter) mayContain(location uint64) bool {
	return f.words[hashLocation(location)/64]&(1<<(hashLocation(location)%64)) != 0
}

type waitingPoll struct {
	poll
	call routing.Call
	// filter is nil if the poll names one that the leader lacks. isNewFilter is true if the poll has built it.
	filter      *locationFilter
	isNewFilter bool
	// dueTime is when the poll is answered in any case. Until then, it waits for the shard's clock to reach minClock.
	dueTime  time.Duration
	minClock int64
}

// NewPublisher returns a Publisher that keeps up to retentionBytes, or with 0 DefaultRetentionBytes. Until SetSource, it only collects.
func NewPublisher(runtime platform.Runtime, retentionBytes int) *Publisher {
	return &Publisher{
		runtime: runtime, log: makeLog(runtime.Random(), cmp.Or(retentionBytes, DefaultRetentionBytes)),
		filters: map[uint64]*locationFilter{},
	}
}

// SetSource takes the shard that was just opened. Its earlier notifications are lost.
func (p *Publisher) SetSource(source Source) { p.source, p.log.start = source, source.Clock() }

// AddNotification is shard.Config.Notify.
func (p *Publisher) AddNotification(added shard.Notification) { p.log.addNotification(added) }

// EndEntry follows each log entry.
func (p *Publisher) EndEntry() {
	p.isReleased = false
	p.log.evictNotifications(p.source.Clock())
}

// RecordSplit notes that the shard has just given up slots up to lastSlot to a new shard.
func (p *Publisher) RecordSplit(lastSlot command.Slot) { p.split = split{lastSlot, p.source.Clock()} }

// AddPoll takes the confirmed query call, whose command has payload. AnswerPolls must follow. It returns the timestamp
// to which the leader must advance the shard's clock, or 0.
//
// A resume timestamp is the lowest closed timestamp of all shards, and an idle shard's clock stands still. If it fell behind the
// start of another shard's log, a resumption would get a needless gap. So a subscription joins only at the present time.
func (p *Publisher) AddPoll(call routing.Call, payload []byte) (clock int64, err error) {
	decoded, err := decodePoll(payload)
	if err != nil {
		return 0, err
	}
	now, wallTime := p.runtime.MonotonicTime(), p.runtime.WallTime()
	added := waitingPoll{poll: decoded, call: call, filter: p.filters[decoded.filterID], dueTime: now + holdTime}
	if added.filterID == 0 {
		added.filterID, added.filter, added.isNewFilter = p.runtime.Random()|1, &locationFilter{}, true
		added.filter.addLocations(added.live.locations)
		p.filters[added.filterID] = added.filter
	}
	if added.filter != nil {
		added.filter.useTime = now
	}
	if len(added.joining.locations) > 0 {
		added.minClock, clock = wallTime, wallTime
	} else if p.source.Clock() < wallTime-holdTime.Nanoseconds()/2 {
		clock = wallTime
	}
	p.polls = append(p.polls, added)
	return clock, nil
}

// AnswerPolls answers the polls that are due or have more than the time to learn.
func (p *Publisher) AnswerPolls(reply ReplyFunc) {
	if len(p.polls) == 0 {
		return
	}
	if !p.isReleased {
		p.log.releaseNotifications(p.source)
		p.isReleased = true
	}
	now, remaining := p.runtime.MonotonicTime(), p.polls[:0]
	for index := range p.polls {
		switch waiting := &p.polls[index]; {
		case !p.source.Slots().Contains(waiting.call.Slot):
			reply(waiting.call, routing.StatusWrongShard, nil)
		case now >= waiting.dueTime || p.source.Clock() >= waiting.minClock && p.hasReply(waiting):
			p.reply = p.appendReply(p.reply[:0], waiting)
			reply(waiting.call, routing.StatusAnswered, p.reply)
		default:
			remaining = append(remaining, *waiting)
		}
	}
	clear(p.polls[len(remaining):])
	p.polls = remaining
}

// FailPolls answers with status the polls whose deadline is at most now, and drops the filters that are unused by then.
func (p *Publisher) FailPolls(now time.Duration, status routing.Status, reply ReplyFunc) {
	p.polls = slices.DeleteFunc(p.polls, func(waiting waitingPoll) bool {
		if waiting.call.Deadline <= now {
			reply(waiting.call, status, nil)
		}
		return waiting.call.Deadline <= now
	})
	maps.DeleteFunc(p.filters, func(_ uint64, filter *locationFilter) bool { return filter.useTime < now-filterLifetime })
}

// hasReply advances the cursor of waiting over the notifications that its filter does not select.
func (p *Publisher) hasReply(waiting *waitingPoll) bool {
	if waiting.filter == nil || waiting.isNewFilter || len(waiting.joining.locations) > 0 || !p.log.isValid(waiting.cursor) || len(p.listNewRevocations(waiting)) > 0 {
		return true
	}
	for unread := p.log.getUnread(waiting.cursor); len(unread) > 0; unread = unread[1:] {
		if waiting.filter.mayContain(unread[0].Session.Location) {
			return true
		}
		waiting.cursor.offset++
	}
	return false
}

func (p *Publisher) appendReply(buffer []byte, waiting *waitingPoll) []byte {
	l := &p.log
	header := replyHeader{
		filterID: waiting.filterID, cursor: l.getEnd(), isContinuous: l.isValid(waiting.cursor), start: l.start, through: l.through,
		lastSlot: p.source.Slots().Last, split: p.split,
	}
	// The log may have dropped the end of a session, which only a poll with its location reveals.
	if waiting.filter == nil || !header.isContinuous && !waiting.isNewFilter {
		return new(replyHeader).append(buffer)
	}
	buffer = codec.AppendSection(header.append(buffer), func(buffer []byte) []byte {
		return p.appendIncarnations(p.appendIncarnations(buffer, waiting.live.locations), waiting.joining.locations)
	})
	var retained []record
	if len(waiting.joining.locations) > 0 {
		retained = l.released
	}
	buffer = l.appendSelected(buffer, retained, waiting.joining.after, func(location uint64) bool {
		_, isJoining := slices.BinarySearch(waiting.joining.locations, location)
		return isJoining
	})
	unread, after := l.released, waiting.live.after
	if header.isContinuous {
		unread, after = l.getUnread(waiting.cursor), 0
	}
	buffer = l.appendSelected(buffer, unread, after, waiting.filter.mayContain)
	waiting.filter.addLocations(waiting.joining.locations)
	for _, credentialID := range p.listNewRevocations(waiting) {
		buffer = codec.AppendFixed64(buffer, credentialID)
	}
	return buffer
}

func (p *Publisher) listNewRevocations(waiting *waitingPoll) []uint64 {
	credentialIDs := p.source.ListRevokedCredentials()
	return credentialIDs[min(waiting.revocationCount, uint64(len(credentialIDs))):]
}

func (p *Publisher) appendIncarnations(buffer []byte, locations []uint64) []byte {
	slots := p.source.Slots()
	for _, location := range locations {
		if slots.Contains(command.AccountSlot(location)) {
			ended, opened := p.source.GetLiveIncarnations(location)
			buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, location), ended), opened)
		}
	}
	return buffer
}

// appendSelected appends to a reply a section with those of notifications whose timestamp is above after and whose location isSelected.
func (l *log) appendSelected(reply []byte, notifications []record, after int64, isSelected func(location uint64) bool) []byte {
	return codec.AppendSection(reply, func(reply []byte) []byte {
		for index := range notifications {
			if notifications[index].Timestamp <= after || !isSelected(notifications[index].Session.Location) {
				continue
			}
			n := l.getNotification(&notifications[index])
			if len(reply) >= maxReplyBytes {
				n.Body = nil
			}
			reply = appendNotification(reply, &n)
		}
		return reply
	})
}
