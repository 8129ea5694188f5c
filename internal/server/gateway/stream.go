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
// closes the stream, which ends the goroutines that read and write it.
func (g *Gateway) serveExchange(ctx context.Context, stream wire.Stream, input *inputCharge, countProgress func() int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	signal := newWriteSignal()
	e := &exchange{}
	g.initializeExchange(ctx, e, signal)
	e.cancel, e.countProgress, input.reportPart = cancel, countProgress, e.reportUpload
	_, e.pushed.isDedicated = stream.(*notificationStream)
	if !e.pushed.isDedicated {
		defer g.stop.trackStream(e)()
	}
	context.AfterFunc(ctx, func() { signal.ScheduleWrite(0) })
	go func() {
		if err := e.readBatches(stream); errors.Is(err, io.EOF) {
			e.endInput()
		} else {
			cancel(err)
		}
	}()
	result := make(chan error, 1)
	go func() { result <- e.writeBatches(stream, signal.wakeup) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done(): // The writer may be blocked.
		return context.Cause(ctx)
	}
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
	if coded, hasCode := errors.AsType[codedError](err); hasCode {
		return coded.GetDetails()
	}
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
	// That is over two heartbeats, and ends before an SDK first pings after a cut.
	const maxPeerSilence = 60 * time.Millisecond
	if isCatchingUp := e.gateway.options.IsCatchingUp; isCatchingUp != nil && isCatchingUp() {
		return
	}
	if getSilence := e.gateway.options.GetPeerSilence; e.gateway.isReady() && (getSilence == nil || getSilence() < maxPeerSilence) {
		e.isPingPending.Store(true)
		e.writer.ScheduleWrite(0)
	}
}

// reportUpload answers the ping that may be waiting behind a large batch.
func (e *exchange) reportUpload() {
	const minReportInterval = 50 * time.Millisecond
	if now := e.gateway.options.Runtime.MonotonicTime(); now-e.uploadReportTime >= minReportInterval {
		e.uploadReportTime = now
		e.answerPing()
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

// executeRequest runs the encoded Request of a unary call through the same checks and budgets as a stream, and returns the encoded Response.
func (g *Gateway) executeRequest(ctx context.Context, request []byte) []byte {
	if cause := context.Cause(ctx); cause != nil {
		return encodeTaggedFailure(peekTag(request), describeInterruption(cause))
	}
	signal := newWriteSignal()
	e := &exchange{}
	g.initializeExchange(ctx, e, signal)
	g.stop.unaryCallCount.Add(1)
	defer g.stop.unaryCallCount.Add(-1)
	e.admission.JoinGroup(&getConnection(ctx).responseGroup)
	e.submitRequest(request)
	for {
		select {
		case <-signal.wakeup:
		case <-ctx.Done():
			// Also when the credential was revoked meanwhile, the request may still commit.
			return encodeTaggedFailure(peekTag(request), newFailure(meridianv1.Code_CODE_UNAVAILABLE, "%v", context.Cause(ctx)))
		}
		output, _ := e.takeOutput()
		if responses := (wire.Scanner{Remaining: output}); responses.Scan() {
			return responses.Bytes
		}
	}
}
