package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

const (
	// Client connections take under a quarter of a node's CPU. Fewer loops make larger batches for the router.
	processorsPerLoop = 3
	// A request and its response each wait for half of pollInterval on average.
	pollInterval = time.Millisecond
	// A request batch above maxInlineBatchBytes gets a goroutine, so that it does not delay the loop's other connections.
	maxInlineBatchBytes = 32 << 10
	// For the same reason, a cycle writes responses to one connection only until they reach maxCycleOutputBytes.
	maxCycleOutputBytes = 256 << 10
)

// eventLoop serves connections of the framed protocol, and submits the calls of each cycle together.
type eventLoop struct {
	*eventloop.Loop
	connectionCount atomic.Int64
	submission      submission
}

// startEventLoops starts none on a system without them. Each connection then has two goroutines, like a gRPC stream.
func (g *Gateway) startEventLoops() {
	for range (runtime.GOMAXPROCS(0) + processorsPerLoop - 1) / processorsPerLoop {
		loop := &eventLoop{submission: submission{gateway: g}}
		var err error
		if loop.Loop, err = g.options.NewEventLoop(pollInterval, loop.submission.endCycle); err != nil {
			g.options.Logger.Info("client connections are served without event loops", "error", err)
			return
		}
		context.AfterFunc(g.socketLifetime, loop.Close)
		g.loops = append(g.loops, loop)
	}
}

// selectEventLoop returns the loop with the fewest connections, or nil.
func (g *Gateway) selectEventLoop() (selected *eventLoop) {
	for _, loop := range g.loops {
		if selected == nil || loop.connectionCount.Load() < selected.connectionCount.Load() {
			selected = loop
		}
	}
	return selected
}

var errExchangeFinished = errors.New("the caller has ended the stream and has every response")

// serveExchange is Gateway.serveExchange for a connection of the loop.
func (l *eventLoop) serveExchange(ctx context.Context, connection *eventloop.Connection, input *inputCharge) error {
	ctx, cancel := context.WithCancelCause(ctx)
	stream := &loopStream{loop: l, connection: connection, cancel: cancel}
	l.submission.gateway.initializeExchange(ctx, &stream.exchange, connection)
	stream.exchange.cancel, stream.exchange.countProgress = cancel, connection.CountDrainedBytes
	input.reportPart = stream.exchange.reportUpload
	connection.Start(stream)
	defer l.submission.gateway.stop.trackStream(&stream.exchange)()
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, errExchangeFinished) {
		return err
	}
	return nil
}

// loopStream is the eventloop.Handler of an exchange.
type loopStream struct {
	loop       *eventLoop
	connection *eventloop.Connection
	exchange   exchange
	cancel     context.CancelCauseFunc
	// unwritten is the end of taken, the last output of exchange, that has exceeded maxCycleOutputBytes.
	taken, unwritten []byte
}

func (s *loopStream) Prefetch() { cpucache.Prefetch(s) }

func (s *loopStream) HandleFrame(batch []byte) {
	switch e := &s.exchange; {
	case len(batch) == 0:
		e.answerPing()
	case len(batch) > maxInlineBatchBytes || e.isOutputFull():
		s.connection.PauseReading()
		go func() {
			if err := e.submitBatch(batch); err != nil {
				s.cancel(err)
				return
			}
			s.connection.ResumeReading()
		}()
	default:
		if err := s.loop.submission.addBatch(e, batch, false); err != nil {
			s.connection.PauseReading()
			s.cancel(err)
		}
	}
}

func (s *loopStream) HandleReadError(err error) {
	if errors.Is(err, io.EOF) {
		s.exchange.endInput()
	} else {
		s.cancel(err)
	}
}

func (s *loopStream) HandleWritable() {
	e, isFinished := &s.exchange, false
	if len(s.unwritten) == 0 {
		s.taken, isFinished = e.takeOutput()
		if s.unwritten = s.taken; isFinished && len(s.unwritten) == 0 && !e.isPingPending.Load() {
			s.cancel(errExchangeFinished)
			return
		}
	} else {
		s.connection.ScheduleWrite(0) // This call may have been scheduled for newer output.
	}
	if len(s.unwritten) > 0 {
		var batch []byte
		batch, s.unwritten = splitBatch(s.unwritten, maxCycleOutputBytes)
		e.gateway.counters.responseBatchCount.Add(1)
		if s.connection.Send(batch); len(s.unwritten) == 0 {
			if wire.ResetBuffer(s.taken) == nil { // Otherwise the exchange has kept it.
				releaseOutput(s.taken)
			}
			s.taken = nil
		}
	}
	if e.isPingPending.Swap(false) {
		s.connection.Send(nil)
	}
	if isFinished || len(s.unwritten) > 0 {
		s.connection.ScheduleWrite(0)
	}
}

func (s *loopStream) HandleClose() { s.cancel(net.ErrClosed) }

// splitBatch splits an encoded batch after the element that reaches headBytes.
func splitBatch(batch []byte, headBytes int) (head, tail []byte) {
	for elements := (wire.Scanner{Remaining: batch}); len(batch) > headBytes && elements.Scan(); {
		if length := len(batch) - len(elements.Remaining); length >= headBytes && length < len(batch) {
			return batch[:length], elements.Remaining
		}
	}
	return batch, nil
}
