package simulator

import (
	"context"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const queryCallTimeout = 1500 * time.Millisecond

// blockingQuery runs the blocking code of package query as a coroutine of the simulation. The code is
// suspended whenever it calls a shard or sleeps, and the simulation is suspended while the code runs,
// so the order of events still depends only on the seed.
//
// It is the code's routing.Cluster and its clock.
type blockingQuery struct {
	// Runtime is nil. A query reads only the monotonic clock, for deadlines that sendCall replaces.
	platform.Runtime
	system *ledgerSystem
	// steps carries what the suspended code asks the simulation to do. That must call resume later.
	steps chan func(resume func())
	// resumed continues the code.
	resumed chan struct{}
}

// startBlockingQuery runs task, and calls done in the simulation when it has returned.
func (l *ledgerSystem) startBlockingQuery(task func(context.Context, *query.Service), done func()) {
	q := &blockingQuery{system: l, steps: make(chan func(func())), resumed: make(chan struct{})}
	go func() {
		task(l.queryContext, query.NewSequentialService(q, q, q.sleep))
		q.sendStep(func(func()) { done() })
	}()
	q.runNextStep()
}

func (q *blockingQuery) runNextStep() {
	step := <-q.steps
	step(func() {
		q.resumed <- struct{}{}
		q.runNextStep()
	})
}

func (q *blockingQuery) sendStep(step func(resume func())) {
	select {
	case q.steps <- step:
	case <-q.system.queryContext.Done():
	}
}

func (q *blockingQuery) suspend(step func(resume func())) {
	q.sendStep(step)
	select {
	case <-q.resumed:
	case <-q.system.queryContext.Done():
	}
}

func (q *blockingQuery) sleep(ctx context.Context, delay time.Duration) error {
	q.suspend(func(resume func()) { q.system.Schedule(delay, resume) })
	return ctx.Err()
}

// Submit returns only when every call has its reply.
func (q *blockingQuery) Submit(calls []routing.Call) {
	q.suspend(func(resume func()) { q.system.sendCalls(calls, resume) })
}

// GetSlotMap returns the first slot map, which every split makes out of date.
func (q *blockingQuery) GetSlotMap() *command.SlotMap { return q.system.initialSlotMap }

func (q *blockingQuery) MonotonicTime() time.Duration { return 0 }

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

func (l *ledgerSystem) startQuery(request *meridianv1.Request, done func(*meridianv1.Response)) {
	var response *meridianv1.Response
	l.startBlockingQuery(func(ctx context.Context, service *query.Service) { response = service.Handle(ctx, request) }, func() { done(response) })
}
