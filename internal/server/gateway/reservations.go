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
	// These bound the calls in flight of one stream for one shard. The router and the leader count locations, so a stream that names
	// thousands would otherwise take the last quarter of its credential's session slots, and the reserve of the checkouts.
	maxStreamSessionCallCount, maxStreamCheckoutCount = 3072, 8192
)

var (
	errTooManyPausedStreams = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
		"more than %d gRPC streams wait for their callers to read, and the credential has the most", maxPausedStreamCount)}
	tooManySessionCalls = newFailure(meridianv1.Code_CODE_OVERLOADED, "the location has %d such session calls in flight", maxSessionCallCount)
	tooManyStreamCalls  = newFailure(meridianv1.Code_CODE_OVERLOADED,
		"the stream has %d session calls or %d checkouts in flight on one shard", maxStreamSessionCallCount, maxStreamCheckoutCount)
)

// reservationClasses are the gateway's classes in the node's tree of reservations.
type reservationClasses struct {
	feeds, feedMemory, pausedStreams, sessionCalls *reservation.Class
	// The callers of these classes are pairs of an exchange and a shard.
	streamSessionCalls, streamCheckouts *reservation.Class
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

		streamSessionCalls: newClass(reservation.Options{Limit: reservation.Limit{Base: math.MaxInt32, CallerMax: maxStreamSessionCallCount}}),
		streamCheckouts:    newClass(reservation.Options{Limit: reservation.Limit{Base: math.MaxInt32, CallerMax: maxStreamCheckoutCount}}),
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

// sessionCall is the sink of a session call or a checkout, whose slots it holds until the reply.
type sessionCall struct {
	// locationClass is nil for a checkout.
	streamClass, locationClass *reservation.Class
	streamSlot, locationSlot   reservation.Reservation
	sink                       routing.Sink
}

// admitSessionCall gives call, a session call or a checkout, a sink that holds its slots, unless its stream or its location has too many.
func (e *exchange) admitSessionCall(call *routing.Call, compiled *command.Command) *meridianv1.Error {
	classes, shard := &e.gateway.classes, e.gateway.options.GetSlotMap().FindShard(compiled.Slot)
	admitted := &sessionCall{streamClass: classes.streamCheckouts, sink: call.Sink}
	if call.Class == routing.ClassSession {
		admitted.streamClass, admitted.locationClass = classes.streamSessionCalls, classes.sessionCalls
	}
	admitted.streamSlot.Owner = reservation.Owner{Credential: compiled.CredentialID, Caller: e.id<<16 | uint64(shard)}
	if !admitted.streamClass.TryReserve(&admitted.streamSlot, 1) {
		return tooManyStreamCalls
	}
	admitted.locationSlot.Owner = reservation.Owner{Credential: compiled.CredentialID, Caller: routing.MakeLocationCaller(compiled.Actor, compiled.Type)}
	if admitted.locationClass != nil && !admitted.locationClass.TryReserve(&admitted.locationSlot, 1) {
		admitted.releaseSlots()
		return tooManySessionCalls
	}
	call.Sink = admitted
	return nil
}

func (c *sessionCall) releaseSlots() {
	if c.streamClass.Release(&c.streamSlot); c.locationClass != nil {
		c.locationClass.Release(&c.locationSlot)
	}
}

// DeliverReply implements routing.Sink.
func (c *sessionCall) DeliverReply(token uint64, status routing.Status, payload []byte) {
	c.releaseSlots()
	c.sink.DeliverReply(token, status, payload)
}
