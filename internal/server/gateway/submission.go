package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	defaultRequestTimeout = 5 * time.Second
	maxRequestTimeout     = time.Minute
	// submitChunkCount requests of a large batch go to the router before the next are decoded.
	submitChunkCount = 256
)

// submission turns batches of requests into calls. It belongs to an event loop or comes from a pool, instead of
// belonging to a connection, so that its buffers are few and stay in the CPU's cache.
type submission struct {
	gateway *Gateway
	currentBatch
	decoder  requestDecoder
	compiler command.Compiler
	// payloads holds the encoded commands of calls, whose Payload fields have only their length so far.
	payloads  []byte
	calls     []routing.Call
	collected [queueKindCount]collectedRequests
}

// currentBatch describes the batch that a submission is reading.
type currentBatch struct {
	exchange    *exchange
	batchIndex  uint32
	arrivalTime time.Duration
	// queueDelay is how long the batch has waited in the gateway.
	queueDelay                    time.Duration
	requestCount, overloadedCount int64
	// mayQueueOrders is false for a batch that comes from queueBook or queueDeferred.
	mayQueueOrders    bool
	hasQueuedRequests bool
}

var submissionPool = sync.Pool{New: func() any { return &submission{} }}

func (g *Gateway) getSubmission() *submission {
	s := submissionPool.Get().(*submission)
	s.gateway = g
	return s
}

// finish submits the remaining calls and returns s to the pool.
func (s *submission) finish() {
	s.submitCalls()
	s.gateway = nil
	submissionPool.Put(s)
}

// submitRequest submits request as a batch of its own.
func (e *exchange) submitRequest(request *meridianv1.Request) {
	s := e.gateway.getSubmission()
	defer s.finish()
	s.beginBatch(e)
	s.addRequest(request, request.SizeVT())
	s.endBatch()
}

// submitBatch submits an encoded RequestBatch as fast as the caller reads the responses. An error ends the stream.
func (e *exchange) submitBatch(batch []byte) error {
	s := e.gateway.getSubmission()
	defer s.finish()
	return s.addBatch(e, batch, true)
}

func (s *submission) beginBatch(e *exchange) {
	s.currentBatch = currentBatch{exchange: e, arrivalTime: s.gateway.options.Runtime.MonotonicTime(), mayQueueOrders: true}
	s.gateway.updateLimits(s.arrivalTime)
	s.batchIndex = e.openBatch(s.arrivalTime, false)
}

func (s *submission) endBatch() {
	for kind := range queueKindCount {
		if s.collected[kind].count > 0 {
			s.queueCollectedRequests(kind)
		}
	}
	if s.overloadedCount > 0 {
		s.gateway.counters.overloadedCount.Add(s.overloadedCount)
	}
	s.gateway.counters.requestCount.Add(s.requestCount)
	s.exchange.closeBatch(s.batchIndex, s.hasQueuedRequests)
	s.exchange = nil
}

// addBatch adds the requests of an encoded RequestBatch of e. The last calls remain for submitCalls.
func (s *submission) addBatch(e *exchange, batch []byte, mayBlock bool) error {
	s.beginBatch(e)
	defer s.endBatch()
	s.gateway.counters.requestBatchCount.Add(1)
	mustQueue := false
	for index, requests := 0, (wire.Scanner{Remaining: batch}); len(requests.Remaining) > 0; index++ {
		if len(s.calls) >= submitChunkCount {
			s.submitCalls()
		}
		if index%submitChunkCount == 0 {
			if mayBlock {
				s.submitCalls()
				e.waitForWriter()
			}
			if err := e.ctx.Err(); err != nil {
				return err
			}
			if index > 0 {
				e.publishUsage()
			}
			mustQueue = e.mustQueue(requests.Remaining)
		}
		if !requests.Scan() || requests.Number > wire.DeferredRequestsField || requests.Type != protowire.BytesType {
			return fmt.Errorf("request batch, element %d: %w", index, wire.ErrMalformed)
		}
		switch {
		case requests.Number == wire.DeferredRequestsField:
			s.collectRequest(queueDeferred, requests.Bytes)
		case mustQueue && isInteractive(requests.Bytes):
			s.collectRequest(queueAdmission, requests.Bytes)
		default:
			s.addEncodedRequest(requests.Bytes)
		}
	}
	return nil
}

func (s *submission) addEncodedRequest(encoded []byte) {
	if len(encoded) > wire.MaxRequestBytes {
		s.addRequest(&meridianv1.Request{Tag: peekHeader(encoded).tag}, len(encoded))
		return
	}
	request, err := s.decoder.decodeRequest(encoded)
	if err != nil {
		s.requestCount++
		s.exchange.refuseRequest(peekHeader(encoded).tag, encodeFailure(newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "decode request: %v", err)))
		return
	}
	if bookIndex := getBookIndex(request); s.mayQueueOrders && !s.gateway.limiter.books.hasCapacity(bookIndex) {
		s.collected[queueBook].bookIndex = bookIndex
		s.collectRequest(queueBook, encoded)
		return
	}
	s.addRequest(request, len(encoded))
}

func getTimeout(timeoutMs uint32) time.Duration {
	return min(cmp.Or(time.Duration(timeoutMs)*time.Millisecond, defaultRequestTimeout), maxRequestTimeout)
}

// addRequest checks request in the documented order of precedence, and answers it or adds its call.
func (s *submission) addRequest(request *meridianv1.Request, encodedBytes int) {
	e := s.exchange
	s.requestCount++
	failure := authorizeRequest(e.credential, request)
	if encodedBytes > wire.MaxRequestBytes {
		failure = newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED, "the request has %d bytes, limit %d", encodedBytes, wire.MaxRequestBytes)
	}
	if failure != nil {
		e.refuseRequest(request.Tag, encodeFailure(failure))
		return
	}
	class, cost, isQuery := classifyRequest(request, encodedBytes)
	token, refusal := e.admitRequest(pendingRequest{
		tag: request.Tag, cost: cost, batchIndex: s.batchIndex, class: class, isAction: request.GetAction() != nil, bookIndex: getBookIndex(request),
	})
	if refusal != nil {
		s.overloadedCount++
		e.refuseRequest(request.Tag, refusal)
		return
	}
	timeout := getTimeout(request.TimeoutMs)
	if timeout <= s.queueDelay {
		e.DeliverReply(token, routing.StatusDeadlineExceeded, nil)
	} else if isQuery {
		e.gateway.queries.startQuery(queryTask{e, token, request, timeout - s.queueDelay})
	} else if failure = s.addCall(request, routing.Call{Class: class, Deadline: s.arrivalTime + timeout, Sink: e, Token: token}); failure != nil {
		e.DeliverReply(token, routing.StatusAnswered, encodeFailure(failure))
	}
}

// addCall compiles request and completes call with it.
func (s *submission) addCall(request *meridianv1.Request, call routing.Call) *meridianv1.Error {
	credential, operator := s.exchange.credential, ""
	if credential.Role == meridianv1.Role_ROLE_OPERATOR {
		operator = credential.Name
	}
	compiled, failure := s.compiler.Compile(request, operator)
	if failure != nil {
		return failure
	}
	if compiled.Type == command.TypeResolve {
		compiled.SetResolver(credential)
	}
	offset := len(s.payloads)
	if failure = s.gateway.quotas.chargeMints(credential, compiled, s.arrivalTime); failure == nil {
		s.payloads = compiled.Append(s.payloads)
	} else {
		lookup, payload := newQuotaLookup(call.Sink, compiled, failure)
		call.Sink, s.payloads = lookup, append(s.payloads, payload...)
	}
	call.Slot, call.Commodity, call.Payload = compiled.Slot, compiled.Order.Commodity, s.payloads[offset:]
	s.calls = append(s.calls, call)
	return nil
}

// submitCalls copies the payloads into one allocation, because the router and the shards keep them.
func (s *submission) submitCalls() {
	if len(s.calls) == 0 {
		return
	}
	payloads := bytes.Clone(s.payloads)
	for index := range s.calls {
		length := len(s.calls[index].Payload)
		s.calls[index].Payload, payloads = payloads[:length:length], payloads[length:]
	}
	s.gateway.options.Cluster.Submit(s.calls)
	clear(s.calls)
	s.calls, s.payloads = s.calls[:0], wire.ResetBuffer(s.payloads)
}
