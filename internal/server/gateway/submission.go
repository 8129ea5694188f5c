package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/quota"
)

const (
	defaultRequestTimeout = 5 * time.Second
	maxRequestTimeout     = time.Minute
	// submitChunkCount requests of a large batch go to the router before the next are decoded.
	submitChunkCount = 256
	// maxUnchargedDecodedBytes is above the decoded size of any session call, which the input budget must not delay.
	maxUnchargedDecodedBytes = 256 << 10
)

// submission turns batches of requests into calls. It belongs to an event loop or comes from a pool, instead of
// belonging to a connection, so that its buffers are few and stay in the CPU's cache.
type submission struct {
	gateway *Gateway
	currentBatch
	decoder  requestDecoder
	compiler command.Compiler
	// payloads holds the encoded commands of calls, whose Payload fields have only their length so far.
	payloads []byte
	calls    []routing.Call
	// traceKeys holds the sampled actions among calls.
	traceKeys []tracing.Key
	// dequeued is the scratch space of releaseRequests.
	dequeued []admission.QueuedRequest
}

// currentBatch describes the batch that a submission is reading.
type currentBatch struct {
	exchange                      *exchange
	batchIndex                    uint32
	arrivalTime                   time.Duration
	requestCount, overloadedCount int64
	hasQueuedRequests             bool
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

// submitRequest submits an encoded Request as a batch of its own.
func (e *exchange) submitRequest(encoded []byte) {
	s := e.gateway.getSubmission()
	defer s.finish()
	s.beginBatch(e)
	s.addRequest(encoded, false)
	s.endBatch()
}

// submitBatch submits an encoded RequestBatch as fast as the caller reads the responses. An error ends the stream.
func (e *exchange) submitBatch(batch []byte) error {
	s := e.gateway.getSubmission()
	defer s.finish()
	return s.addBatch(e, batch, true)
}

func (s *submission) beginBatch(e *exchange) {
	s.currentBatch = currentBatch{exchange: e, arrivalTime: s.gateway.options.Runtime.MonotonicTime()}
	s.gateway.admission.UpdateLimit(s.arrivalTime)
	s.gateway.messageRate.update(s.arrivalTime, &s.gateway.counters)
	s.batchIndex = e.openBatch(pendingBatch{arrivalTime: s.arrivalTime}, 0)
}

func (s *submission) endBatch() {
	if s.hasQueuedRequests {
		notifyChannel(s.gateway.releaser.wakeup)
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
	for index, requests := 0, (wire.Scanner{Remaining: batch}); len(requests.Remaining) > 0; index++ {
		if len(s.calls) >= submitChunkCount {
			s.submitCalls()
		}
		if index%submitChunkCount == 0 {
			if mayBlock {
				s.submitCalls()
				e.waitForWriter()
			}
			if e.ctx.Err() != nil {
				return context.Cause(e.ctx)
			}
		}
		isScanned := requests.Scan()
		if isScanned && requests.Number > wire.DeferredRequestsField {
			continue // A field of a newer version.
		}
		if !isScanned || requests.Type != protowire.BytesType {
			return fmt.Errorf("request batch, element %d: %w", index, wire.ErrMalformed)
		}
		s.addRequest(requests.Bytes, requests.Number == wire.DeferredRequestsField)
	}
	return nil
}

func getTimeout(timeoutMs uint32) time.Duration {
	return min(cmp.Or(time.Duration(timeoutMs)*time.Millisecond, defaultRequestTimeout), maxRequestTimeout)
}

// decodeRequest returns the request in encoded, or else why the exchange may not send it.
func (s *submission) decodeRequest(encoded []byte, skipsTransaction bool) (*meridianv1.Request, *meridianv1.Error) {
	s.decoder.skipsTransaction = skipsTransaction
	if request := s.decoder.tryDecode(encoded); request != nil {
		return request, authorizeRequest(s.exchange.credential, request)
	}
	if len(encoded) > wire.MaxRequestBytes {
		return nil, newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED, "the request has %d bytes, limit %d", len(encoded), wire.MaxRequestBytes)
	}
	decodedBytes, failure := requestLayout.inspectMessage(encoded)
	if failure != nil {
		return nil, failure
	}
	if decodedBytes > maxUnchargedDecodedBytes {
		charge := s.gateway.admission.NewCharge(s.exchange.credential.GetId(), admission.PoolInput)
		defer charge.Close()
		if !charge.TryResize(decodedBytes) {
			s.overloadedCount++
			return nil, errInputBudget.details
		}
	}
	request := &meridianv1.Request{}
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "decode request: %v", err)
	}
	return request, authorizeRequest(s.exchange.credential, request)
}

// addRequest checks a request in the documented order of precedence, and answers, queues or starts it.
func (s *submission) addRequest(encoded []byte, isDeferred bool) {
	e := s.exchange
	s.requestCount++
	if s.gateway.stop.isRefusing.Load() {
		e.refuseRequest(peekTag(encoded), stoppingResponse)
		return
	}
	// Admission does not look into a transaction, and a queued request is decoded again when it starts.
	expectsQueue := isDeferred || e.admission.IsQueueing()
	request, failure := s.decodeRequest(encoded, expectsQueue)
	if failure != nil {
		e.refuseRequest(peekTag(encoded), encodeFailure(failure))
		return
	}
	if routes := request.GetGetRoutes(); routes != nil && s.gateway.options.GetRoutes != nil {
		e.answerRoutes(request.Tag, routes.KnownDigest)
		return
	}
	if follow := request.GetFollowCluster(); follow != nil && s.gateway.options.Adviser != nil {
		e.followCluster(request.Tag, follow.ClientKey)
		return
	}
	description := describeRequest(request, len(encoded), isDeferred)
	switch token, decision := e.admitRequest(s.batchIndex, &description, encoded); decision {
	case admission.DecisionStart:
		if expectsQueue {
			s.startEncodedRequest(encoded, &description, token, s.arrivalTime)
		} else {
			s.startRequest(request, &description, token, s.arrivalTime)
		}
	case admission.DecisionQueue:
		s.hasQueuedRequests = true
		s.traceArrival(request)
	case admission.DecisionRefuseBudget:
		s.overloadedCount++
		s.traceArrival(request)
		e.refuseRequest(request.Tag, budgetResponse)
	case admission.DecisionRefuseQueue:
		s.overloadedCount++
		s.traceArrival(request)
		e.refuseRequest(request.Tag, fullQueueResponse)
	}
}

// startEncodedRequest is startRequest for a request whose transaction has not been decoded.
func (s *submission) startEncodedRequest(encoded []byte, description *admission.Request, token uint64, now time.Duration) {
	if request, failure := s.decodeRequest(encoded, false); failure != nil {
		s.exchange.finishRequest(token, encodeFailure(failure), false)
	} else {
		s.startRequest(request, description, token, now)
	}
}

// startRequest starts the query or adds the call of an admitted request.
func (s *submission) startRequest(request *meridianv1.Request, description *admission.Request, token uint64, now time.Duration) {
	e, deadline := s.exchange, s.arrivalTime+description.Timeout
	if key := tracing.MakeKey(request.GetAction().GetRequestId()); key != 0 {
		s.traceStart(key, token, now)
	}
	if failure := e.gateway.checkClusterVersion(request); failure != nil {
		e.finishRequest(token, encodeFailure(failure), false)
	} else if isQuery(request) {
		e.gateway.queries.startQuery(queryTask{e, token, request, deadline - now})
	} else if subscribe, isSubscribe := request.Body.(*meridianv1.Request_Subscribe); isSubscribe {
		e.startSubscription(subscribe.Subscribe, token)
	} else if failure := s.addCall(request, routing.Call{Class: description.Class, Deadline: deadline, Sink: e, Token: token}); failure != nil {
		e.finishRequest(token, encodeFailure(failure), false)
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
	if credential.Scope != nil {
		if failure = authorizeScope(credential, compiled); failure != nil {
			return failure
		}
	}
	if compiled.Type == command.TypeResolve {
		compiled.SetResolver(credential)
	}
	call.Caller, compiled.CredentialID = routing.MakeCaller(credential.Id), credential.Id
	if call.Class == routing.ClassSession || call.Class == routing.ClassCheckout {
		if failure = s.exchange.admitSessionCall(&call, compiled); failure != nil {
			s.overloadedCount++
			return failure
		}
	}
	call.Slot, call.Commodity, compiled.HasMoveLimit = compiled.Slot, compiled.Order.Commodity, shard.NeedsWorkLimit(compiled)
	if mint := quota.DescribeMint(credential, compiled); !mint.IsEmpty() {
		charge, isCharged := s.gateway.quotas.TryCharge(credential, mint, s.gateway.getChargeTimeout(call))
		if !isCharged {
			s.exchange.submitWithinQuota(call, compiled, mint)
			return nil
		}
		s.exchange.attachCharge(&call, compiled, mint, charge)
	}
	offset := len(s.payloads)
	s.payloads = compiled.Append(s.payloads)
	call.Payload = s.payloads[offset:]
	if compiled.HasMoveLimit {
		call.Sink = &limitedMove{exchange: s.exchange, call: call, sink: call.Sink}
	}
	s.calls = append(s.calls, call)
	return nil
}

// submitCalls copies the payloads into one allocation, because the router and the shards keep them.
func (s *submission) submitCalls() {
	s.traceKeys = s.gateway.traceStage(s.traceKeys, tracing.StageGateway)
	if len(s.calls) == 0 {
		return
	}
	payloads := bytes.Clone(s.payloads)
	for index := range s.calls {
		length := len(s.calls[index].Payload)
		s.calls[index].Payload, payloads = payloads[:length:length], payloads[length:]
		if move, isMove := s.calls[index].Sink.(*limitedMove); isMove {
			move.call.Payload = s.calls[index].Payload
		}
	}
	s.gateway.options.Cluster.Submit(s.calls)
	clear(s.calls)
	s.calls, s.payloads = s.calls[:0], wire.ResetBuffer(s.payloads)
}
