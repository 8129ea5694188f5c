package gateway

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/tracing"
)

// traceArrival records the arrival of a request that does not start at once, if it is a sampled action.
func (s *submission) traceArrival(request *meridianv1.Request) {
	s.gateway.options.Tracer.Record(tracing.MakeKey(request.GetAction().GetRequestId()), tracing.StageRetry, s.arrivalTime)
}

// traceStart records that the sampled action key, which has token, has passed admission at now.
func (s *submission) traceStart(key tracing.Key, token uint64, now time.Duration) {
	s.gateway.options.Tracer.Record(key, tracing.StageRetry, s.arrivalTime, now)
	s.traceKeys = append(s.traceKeys, key)
	s.exchange.mutex.Lock()
	defer s.exchange.mutex.Unlock()
	s.exchange.requests.elements[token].value.traceKey = key
}

// traceStage records the end of stage for keys, and returns them emptied.
func (g *Gateway) traceStage(keys []tracing.Key, stage tracing.Stage) []tracing.Key {
	for _, key := range keys {
		g.options.Tracer.Record(key, stage, g.options.Runtime.MonotonicTime())
	}
	return keys[:0]
}

// traceResult records that the response to the sampled action key has joined the output. The caller holds the mutex.
func (e *exchange) traceResult(key tracing.Key) {
	e.gateway.options.Tracer.Record(key, tracing.StageResult, e.gateway.options.Runtime.MonotonicTime())
	if !e.isOutputDiscarded {
		e.traceKeys = append(e.traceKeys, key)
	}
}
