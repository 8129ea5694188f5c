package simulator

import (
	"context"
	"iter"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/platform"
	"github.com/dovetailforge/meridian/internal/query"
	"github.com/dovetailforge/meridian/internal/routing"
)

// Package query is blocking code that runs on ordinary goroutines. This file connects it to the
// simulation, through a routing.Cluster whose Submit returns only when every call has its reply.

const queryCallTimeout = 1500 * time.Millisecond

type blockingCluster struct {
	slotMap *command.SlotMap
	submit  func(calls []routing.Call)
}

func (c blockingCluster) Submit(calls []routing.Call) { c.submit(calls) }

func (c blockingCluster) GetSlotMap() *command.SlotMap { return c.slotMap }

// newQueryService returns a service that knows the first slot map, which every split makes out of date.
func (l *ledgerSystem) newQueryService(submit func([]routing.Call)) *query.Service {
	return query.NewService(blockingCluster{l.initialTopologies[1].BuildSlotMap(), submit}, stoppedClock{})
}

// stoppedClock is the runtime of a query service, which only reads the clock, for deadlines that
// sendCall replaces.
type stoppedClock struct{ platform.Runtime }

func (stoppedClock) MonotonicTime() time.Duration { return 0 }

// onceSink passes on the first reply to a call, and then calls done.
type onceSink struct {
	sink     routing.Sink
	done     func()
	hasReply bool
}

func (o *onceSink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if !o.hasReply {
		o.hasReply = true
		o.sink.DeliverReply(token, status, payload)
		o.done()
	}
}

// sendCalls gives each of calls a reply, also if its node dies, and then runs done outside of any node.
func (l *ledgerSystem) sendCalls(calls []routing.Call, done func()) {
	remainingCount := len(calls) + 1
	countReply := func() {
		if remainingCount--; remainingCount == 0 {
			l.Schedule(0, done)
		}
	}
	for _, call := range calls {
		call.Sink = &onceSink{sink: call.Sink, done: countReply}
		l.Schedule(2*queryCallTimeout, func() { call.Sink.DeliverReply(call.Token, routing.StatusDeadlineExceeded, nil) })
		l.sendCall(call, queryCallTimeout)
	}
	countReply()
}

// startQuery runs request as a coroutine, which keeps the simulation deterministic. The request must be
// one that package query answers on a single goroutine.
func (l *ledgerSystem) startQuery(request *meridianv1.Request, done func(*meridianv1.Response)) {
	var response *meridianv1.Response
	nextCalls, stop := iter.Pull(func(yield func([]routing.Call) bool) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		response = l.newQueryService(func(calls []routing.Call) {
			if !yield(calls) {
				cancel()
			}
		}).Handle(ctx, request)
	})
	l.stopQueries = append(l.stopQueries, stop)
	var resume func()
	resume = func() {
		if calls, isRunning := nextCalls(); isRunning {
			l.sendCalls(calls, resume)
		} else {
			done(response)
		}
	}
	resume()
}

// runConcurrentQuery runs task, which may start goroutines, and simulates until it returns. The order
// of its calls is up to Go's scheduler, so the digest ends here.
func (l *ledgerSystem) runConcurrentQuery(task func(context.Context, *query.Service) error) error {
	l.freezeResult()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	submitted, result := make(chan []routing.Call), make(chan error, 1)
	service := l.newQueryService(func(calls []routing.Call) {
		select {
		case submitted <- calls:
		case <-ctx.Done():
		}
	})
	go func() { result <- task(ctx, service) }()
	for deadline := l.Now() + livenessTimeout; l.Now() < deadline && !l.hasFailed(); {
		select {
		case err := <-result:
			return err
		case calls := <-submitted:
			isAnswered := false
			l.sendCalls(calls, func() { isAnswered = true })
			l.RunUntil(func() bool { return isAnswered }, livenessTimeout)
		}
	}
	return context.DeadlineExceeded
}
