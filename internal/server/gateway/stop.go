package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

const (
	// departureTimeout ends the wait for clients when none has left for this long. The others ignore the notice, or have no other node.
	departureTimeout = 2 * wire.MaxDepartureDelay
	// finishTimeout limits the wait for the accepted calls. It covers an attempt across shards, which is cancelled after 2 s.
	finishTimeout    = 2500 * time.Millisecond
	stopPollInterval = 10 * time.Millisecond
)

var (
	errStopping      = errors.New("the node is stopping")
	stoppingResponse = encodeFailure(newFailure(meridianv1.Code_CODE_UNAVAILABLE, "%v", errStopping))
)

// stopSequence lets a gateway stop without interrupting a call. It first sends the clients away while it still serves them,
// then refuses new calls and finishes the accepted ones. Only then does Gateway.Close end the connections.
type stopSequence struct {
	// isStopping refuses new streams, and isRefusing new calls.
	isStopping, isRefusing atomic.Bool
	unaryCallCount         atomic.Int64

	mutex   sync.Mutex
	streams map[*exchange]struct{}
}

// trackStream lists stream until the returned function is called.
func (s *stopSequence) trackStream(stream *exchange) (untrack func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streams == nil {
		s.streams = map[*exchange]struct{}{}
	}
	if s.streams[stream] = struct{}{}; s.isStopping.Load() {
		stream.announceStop()
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.streams, stream)
	}
}

func (s *stopSequence) listStreams() []*exchange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.streams))
}

func (s *stopSequence) announceStop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping.Store(true)
	for stream := range s.streams {
		stream.announceStop()
	}
}

// SendClientsAway fails the health checks, refuses new streams and asks the callers of the open ones to move to another node.
// It returns when they have, when none has left for departureTimeout, or at the end of ctx. All calls are still served.
func (g *Gateway) SendClientsAway(ctx context.Context) {
	g.stop.announceStop()
	remainingCount, departureTime := len(g.stop.listStreams()), time.Now()
	for remainingCount > 0 && time.Since(departureTime) < departureTimeout && ctx.Err() == nil {
		time.Sleep(stopPollInterval)
		if count := len(g.stop.listStreams()); count < remainingCount {
			remainingCount, departureTime = count, time.Now()
		}
	}
}

// FinishCalls refuses new calls with CODE_UNAVAILABLE, and returns when the accepted ones have been answered, or after finishTimeout.
func (g *Gateway) FinishCalls() {
	g.stop.isRefusing.Store(true)
	for deadline, isBusy := time.Now().Add(finishTimeout), true; isBusy && time.Now().Before(deadline); {
		isBusy = g.stop.unaryCallCount.Load() > 0 || slices.ContainsFunc(g.stop.listStreams(), (*exchange).owesResponses)
		// After the last check, this lets the writers send what they have taken.
		time.Sleep(stopPollInterval)
	}
}

// verifyAdmission returns why the gateway accepts no new stream, or nil.
func (g *Gateway) verifyAdmission() error {
	switch {
	case g.stop.isStopping.Load():
		return errStopping
	case !g.isReady():
		return errNotReady
	}
	return nil
}

// verifyHealth returns why a health check fails, or nil.
func (g *Gateway) verifyHealth() error {
	if err := g.verifyAdmission(); err != nil || g.options.VerifyReplicas == nil {
		return err
	}
	return g.options.VerifyReplicas()
}

func (e *exchange) announceStop() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isOutputDiscarded {
		e.output = wire.AppendVarintField(e.output, wire.IsStoppingField, 1)
		e.requestFlush()
	}
}

func (e *exchange) owesResponses() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !e.batches.isEmpty() || e.queuedCount > 0 || len(e.output) > 0
}
