package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// serveExchange answers the batches of stream. It returns nil once the caller has ended its side and
// has every response, and otherwise the reason why the stream ends. The caller of serveExchange then
// closes the stream, which ends the goroutine that reads it.
func (g *Gateway) serveExchange(ctx context.Context, stream wire.Stream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	signal := newWriteSignal()
	e := &exchange{}
	g.initializeExchange(ctx, e, signal)
	context.AfterFunc(ctx, func() { signal.ScheduleWrite(0) })
	go func() {
		if err := e.readBatches(stream); errors.Is(err, io.EOF) {
			e.endInput()
		} else {
			cancel(err)
		}
	}()
	return e.writeBatches(stream, signal.wakeup)
}

// writeSignal is the writeScheduler of a writer that is a goroutine.
type writeSignal struct {
	wakeup chan struct{}
	timer  *time.Timer
}

func newWriteSignal() *writeSignal {
	s := &writeSignal{wakeup: make(chan struct{}, 1)}
	s.timer = time.AfterFunc(time.Hour, func() { notifyChannel(s.wakeup) })
	s.timer.Stop()
	return s
}

func (s *writeSignal) ScheduleWrite(delay time.Duration) {
	if delay > 0 {
		s.timer.Reset(delay)
		return
	}
	s.timer.Stop()
	notifyChannel(s.wakeup)
}

var errNotReady = errors.New("the node is not connected to the cluster")

// describeInterruption converts the error that ended a stream or a call, and returns nil for nil.
func describeInterruption(err error) *meridianv1.Error {
	code := meridianv1.Code_CODE_UNAVAILABLE
	switch {
	case err == nil:
		return nil
	case errors.Is(err, auth.ErrUnauthenticated):
		code = meridianv1.Code_CODE_UNAUTHENTICATED
	case errors.Is(err, wire.ErrMalformed):
		code = meridianv1.Code_CODE_INVALID_ARGUMENT
	case errors.Is(err, wire.ErrFrameTooLarge):
		code = meridianv1.Code_CODE_LIMIT_EXCEEDED
	}
	return newFailure(code, "%v", err)
}

func (e *exchange) readBatches(stream wire.Stream) error {
	for {
		batch, err := stream.Receive()
		if err == nil && len(batch) == 0 {
			e.answerPing()
		} else if err == nil {
			err = e.submitBatch(batch)
		}
		if err != nil {
			return err
		}
	}
}

// answerPing makes the writer send an empty batch. A node that is cut off or catching up does not, so that
// its callers treat it like one that is paused.
func (e *exchange) answerPing() {
	const maxPeerSilence = 150 * time.Millisecond
	if isCatchingUp := e.gateway.options.IsCatchingUp; isCatchingUp != nil && isCatchingUp() {
		return
	}
	if getSilence := e.gateway.options.GetPeerSilence; e.gateway.isReady() && (getSilence == nil || getSilence() < maxPeerSilence) {
		e.isPingPending.Store(true)
		e.writer.ScheduleWrite(0)
	}
}

func (e *exchange) writeBatches(stream wire.Stream, wakeup <-chan struct{}) error {
	for isFinished := false; !isFinished; {
		<-wakeup
		if e.ctx.Err() != nil {
			return context.Cause(e.ctx)
		}
		var output []byte
		output, isFinished = e.takeOutput()
		var err error
		if len(output) > 0 {
			e.gateway.counters.responseBatchCount.Add(1)
			err = stream.Send(output)
		}
		if err == nil && e.isPingPending.Swap(false) {
			err = stream.Send(nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// executeRequest runs one unary call through the same checks and budgets as a stream.
func (g *Gateway) executeRequest(ctx context.Context, request *meridianv1.Request) *meridianv1.Response {
	signal := newWriteSignal()
	e := &exchange{}
	g.initializeExchange(ctx, e, signal)
	e.submitRequest(request)
	for {
		select {
		case <-signal.wakeup:
		case <-ctx.Done():
			// Also when the credential was revoked meanwhile, the request may still commit.
			return &meridianv1.Response{Tag: request.Tag, Error: newFailure(meridianv1.Code_CODE_UNAVAILABLE, "%v", context.Cause(ctx))}
		}
		var batch meridianv1.ResponseBatch
		output, _ := e.takeOutput()
		if err := batch.UnmarshalVT(output); err != nil {
			return &meridianv1.Response{Tag: request.Tag, Error: newFailure(meridianv1.Code_CODE_UNAVAILABLE, "decode the shard's answer: %v", err)}
		}
		if len(batch.Responses) > 0 {
			return batch.Responses[0]
		}
	}
}
