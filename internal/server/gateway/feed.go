package gateway

import (
	"context"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/cluster/query"
)

// maxFeedReservationDivisor caps one reservation at a third of Options.FeedMemoryBytes. So a credential can always hold two, and
// another credential a third.
const maxFeedReservationDivisor = 3

var errFeedReplaced = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
	"the node gave this feed or its memory to another caller: it was not read for %v, or its credential had the most of the node's %d feeds",
	feedStallTimeout, MaxFeedCount)}

// feedSender sends batch, and calls reportProgress after each part of it.
type feedSender = func(batch *meridianv1.FeedBatch, reportProgress func()) error

// serveFeed returns once the feed has ended, even if its caller has stopped reading. interruptSend must make a blocked
// send fail. If it is nil, the return of the caller of serveFeed must do that.
func (g *Gateway) serveFeed(ctx context.Context, request *meridianv1.FeedRequest, send feedSender, interruptSend func()) *meridianv1.Error {
	if request.GetCredentialId() != 0 {
		if failure := g.requireVersion6(CredentialFilterField); failure != nil {
			return failure
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	evict := func() { cancel(errFeedReplaced) }
	slot := &reservation.Reservation{Owner: getOwner(ctx), OnEviction: evict}
	if !g.classes.feeds.TryReserve(slot, 1) {
		return newFailure(meridianv1.Code_CODE_OVERLOADED, "the node already serves %d feeds, and the credential has its share", MaxFeedCount)
	}
	defer g.classes.feeds.Release(slot)
	result := make(chan error, 1)
	go func() {
		memory := g.newFeedMemory(slot.Owner, evict)
		defer memory.Release()
		beginSend := func() {
			now := g.options.Runtime.MonotonicTime()
			slot.BeginWait(now)
			memory.held.BeginWait(now)
		}
		result <- g.options.Queries.Feed(query.WithFeedMemory(ctx, memory), request, func(batch *meridianv1.FeedBatch) error {
			beginSend()
			defer slot.EndWait()
			defer memory.held.EndWait()
			return send(batch, beginSend)
		})
	}()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		if interruptSend != nil {
			interruptSend()
			err = <-result
		}
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return describeInterruption(err)
}

// feedMemory implements query.FeedMemory.
type feedMemory struct {
	class    *reservation.Class
	held     reservation.Reservation
	maxBytes int
	granted  chan struct{}
}

func (g *Gateway) newFeedMemory(owner reservation.Owner, evict func()) *feedMemory {
	m := &feedMemory{class: g.classes.feedMemory, maxBytes: g.options.FeedMemoryBytes / maxFeedReservationDivisor, granted: make(chan struct{}, 1)}
	m.held = reservation.Reservation{Owner: owner, OnGrant: func() { notifyChannel(m.granted) }, OnEviction: evict}
	return m
}

func (m *feedMemory) Reserve(sizeBytes int, timeout time.Duration) bool {
	sizeBytes = min(sizeBytes, m.maxBytes)
	if m.class.Reserve(&m.held, sizeBytes) {
		return true
	}
	select {
	case <-m.granted:
		return m.class.Reserve(&m.held, sizeBytes)
	case <-time.After(timeout):
		return false
	}
}

func (m *feedMemory) Release() { m.class.Release(&m.held) }
