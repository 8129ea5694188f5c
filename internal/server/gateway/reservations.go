package gateway

import (
	"context"
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// MaxFeedCount limits the feeds of one node, each of which scans every shard.
	MaxFeedCount = 32
	// defaultFeedMemoryBytes is the default of Options.FeedMemoryBytes.
	defaultFeedMemoryBytes = 1 << 30
	// A feed whose caller has read nothing for feedStallTimeout yields to another.
	feedStallTimeout, oldestFeedStallTimeout = 10 * time.Second, 2 * time.Minute
	// maxPausedStreamCount bounds the gRPC streams that the node does not read until their callers do. gRPC buffers up to
	// wire.WindowBytes of input for each, and does not tell how much.
	maxPausedStreamCount = 128
	// maxSessionCallCount bounds the calls in flight of one location and type. The router and a shard's leader have fewer slots for
	// session calls than the session budget admits, so one instance could otherwise queue thousands ahead of the others' renewals.
	maxSessionCallCount = 32
)

var (
	errTooManyPausedStreams = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
		"more than %d gRPC streams wait for their callers to read, and the credential has the most", maxPausedStreamCount)}
	tooManySessionCalls = newFailure(meridianv1.Code_CODE_OVERLOADED, "the location has %d such session calls in flight", maxSessionCallCount)
)

// reservationClasses are the gateway's classes in the node's tree of reservations.
type reservationClasses struct {
	feeds, feedMemory, pausedStreams, sessionCalls *reservation.Class
}

func newReservationClasses(options *Options) reservationClasses {
	newClass := func(classOptions reservation.Options) *reservation.Class {
		classOptions.GetTime = options.Runtime.MonotonicTime
		return reservation.NewClass(classOptions)
	}
	return reservationClasses{
		feeds: newClass(reservation.Options{Limit: reservation.Limit{Base: MaxFeedCount}, StallTimeout: feedStallTimeout, IsPreemptible: true}),
		feedMemory: newClass(reservation.Options{
			Limit: reservation.Limit{Reserve: options.FeedMemoryBytes}, StallTimeout: feedStallTimeout, OldestStallTimeout: oldestFeedStallTimeout,
		}),
		pausedStreams: newClass(reservation.Options{Limit: reservation.Limit{Base: maxPausedStreamCount}}),
		sessionCalls:  newClass(reservation.Options{Limit: reservation.Limit{Base: math.MaxInt32, CallerMax: maxSessionCallCount}}),
	}
}

func getOwner(ctx context.Context) reservation.Owner {
	return reservation.Owner{Credential: auth.GetCredential(ctx).GetId()}
}

// pauseStream counts the stream of ctx until resume is called. Every paused stream is stalled, so a full class evicts one.
func (g *Gateway) pauseStream(ctx context.Context, cancel context.CancelCauseFunc) (resume func()) {
	paused := &reservation.Reservation{Owner: getOwner(ctx), OnEviction: func() {
		cancel(errTooManyPausedStreams)
		g.counters.overloadedCount.Add(1)
	}}
	paused.BeginWait(g.options.Runtime.MonotonicTime())
	g.classes.pausedStreams.TryReserve(paused, 1)
	return func() { g.classes.pausedStreams.Release(paused) }
}

// sessionCall is the sink of a session call, whose slot it holds until the reply.
type sessionCall struct {
	class *reservation.Class
	slot  reservation.Reservation
	sink  routing.Sink
}

// admitSessionCall returns a sink that passes the reply to sink, or nil if the location has too many calls.
func (g *Gateway) admitSessionCall(sink routing.Sink, compiled *command.Command) routing.Sink {
	admitted := &sessionCall{class: g.classes.sessionCalls, sink: sink}
	admitted.slot.Owner = reservation.Owner{Credential: compiled.CredentialID, Caller: routing.MakeLocationCaller(compiled.Actor, compiled.Type)}
	if !admitted.class.TryReserve(&admitted.slot, 1) {
		return nil
	}
	return admitted
}

// DeliverReply implements routing.Sink.
func (c *sessionCall) DeliverReply(token uint64, status routing.Status, payload []byte) {
	c.class.Release(&c.slot)
	c.sink.DeliverReply(token, status, payload)
}
