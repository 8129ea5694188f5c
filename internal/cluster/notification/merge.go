package notification

import (
	"cmp"
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// Backlog is what a replica of a merge's parent has retained.
type Backlog struct {
	start         int64
	notifications []shard.Notification
}

// CopyBacklog returns the notifications of a shard that makes no more.
func (p *Publisher) CopyBacklog() Backlog {
	backlog := Backlog{start: p.log.start}
	for _, stored := range slices.Concat(p.log.released, p.log.pending) {
		n := p.log.getNotification(&stored)
		n.Body = slices.Clone(n.Body)
		backlog.notifications = append(backlog.notifications, n)
	}
	return backlog
}

// Inherit follows SetSource on a merged shard in its first state. Its subscribers then get no gap.
func (p *Publisher) Inherit(lower, upper Backlog) {
	inherited := slices.Concat(lower.notifications, upper.notifications)
	slices.SortStableFunc(inherited, func(left, right shard.Notification) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	for _, n := range inherited {
		p.log.addNotification(n)
	}
	p.log.start = max(lower.start, upper.start)
}

// joinNextPoller takes over the slots that follow those of p, once their poller has had a reply from the same log and for the same
// subscriptions. p continues from the earlier of the two positions, so some notifications may be repeated.
func (p *poller) joinNextPoller(header *replyHeader) {
	h := p.hub
	index := slices.IndexFunc(h.pollers, func(next *poller) bool {
		return next.slots.First == p.slots.Last+1 && next.slots.Last <= header.lastSlot && next.cursor.logID == p.cursor.logID && next.joinedSerial == p.joinedSerial
	})
	if index < 0 {
		return
	}
	next := h.pollers[index]
	p.slots.Last, p.cursor.offset, p.through = next.slots.Last, min(p.cursor.offset, next.cursor.offset), min(p.through, next.through)
	next.isStopped, h.pollers = true, slices.Delete(h.pollers, index, index+1)
}
