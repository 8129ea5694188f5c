package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/auth"
)

// serveExchange answers the batches of stream. It returns nil once the caller has ended its side and
// has every response, and otherwise the reason why the stream ends. The caller of serveExchange then
// closes the stream, which ends the goroutine that reads it.
func (g *Gateway) serveExchange(ctx context.Context, stream wire.Stream, sendsGreeting bool) *meridianv1.Error {
	if !g.isReady() {
		return newFailure(meridianv1.Code_CODE_UNAVAILABLE, "the node is not connected to the cluster")
	}
	if sendsGreeting {
		if err := stream.Send(nil); err != nil {
			return describeInterruption(err)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	e := g.newExchange(ctx, true)
	context.AfterFunc(ctx, func() { notifyChannel(e.wakeup) })
	go func() {
		if err := e.readBatches(stream); errors.Is(err, io.EOF) {
			e.endInput()
		} else {
			cancel(err)
		}
	}()
	if err := e.writeBatches(stream); err != nil {
		return describeInterruption(err)
	}
	return nil
}

// describeInterruption converts the error that ended a stream or a call.
func describeInterruption(err error) *meridianv1.Error {
	code := meridianv1.Code_CODE_UNAVAILABLE
	switch {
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
		notifyChannel(e.wakeup)
	}
}

func (e *exchange) writeBatches(stream wire.Stream) error {
	var output []byte
	for isFinished := false; !isFinished; {
		<-e.wakeup
		if e.ctx.Err() != nil {
			return context.Cause(e.ctx)
		}
		output, isFinished = e.takeOutput(wire.ResetBuffer(output))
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
	e := g.newExchange(ctx, false)
	submission := e.startSubmission()
	submission.addRequest(request, request.SizeVT())
	submission.finish()
	for {
		select {
		case <-e.wakeup:
		case <-ctx.Done():
			// Also when the credential was revoked meanwhile, the request may still commit.
			return &meridianv1.Response{Tag: request.Tag, Error: newFailure(meridianv1.Code_CODE_UNAVAILABLE, "%v", context.Cause(ctx))}
		}
		var batch meridianv1.ResponseBatch
		output, _ := e.takeOutput(nil)
		if err := batch.UnmarshalVT(output); err != nil {
			return &meridianv1.Response{Tag: request.Tag, Error: newFailure(meridianv1.Code_CODE_UNAVAILABLE, "decode the shard's answer: %v", err)}
		}
		if len(batch.Responses) > 0 {
			return batch.Responses[0]
		}
	}
}

// maxFeedCount limits the feeds of one node, each of which scans every shard.
const maxFeedCount = 32

func (g *Gateway) serveFeed(ctx context.Context, request *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) *meridianv1.Error {
	defer g.counters.feedCount.Add(-1)
	if g.counters.feedCount.Add(1) > maxFeedCount {
		return newFailure(meridianv1.Code_CODE_OVERLOADED, "the node already serves %d feeds", maxFeedCount)
	}
	err := g.options.Queries.Feed(ctx, request, send)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return describeInterruption(err)
	}
	return nil
}
