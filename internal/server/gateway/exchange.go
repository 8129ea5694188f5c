package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// flushOutputBytes of responses are written without waiting for more.
	flushOutputBytes = admission.SmallOutputBytes
	// With pauseOutputBytes of unwritten responses, the exchange stops reading requests.
	pauseOutputBytes       = 1 << 20
	maxPrefetchOutputBytes = 512
)

// exchange is the state of one stream, or of one unary call: its requests in flight and its unwritten
// responses.
//
// The answers to one batch come from many shards at different times, and a write costs far more than a
// request. So an answer is only appended to output, still encoded, with its tag added. The writer is
// woken when some batch is completely answered, or else after the delay that lingerPolicy chooses, so
// that one slow request does not hold back the others.
type exchange struct {
	gateway *Gateway
	// id is unique in the gateway.
	id  uint64
	ctx context.Context
	// cancel ends a stream, and is nil for a unary call.
	cancel context.CancelCauseFunc
	// countProgress is set with cancel. Its result grows while the caller reads a large batch.
	countProgress func() int64
	credential    *meridianv1.Credential
	writer        writeScheduler
	// drained is signalled when the writer has taken output.
	drained       chan struct{}
	isPingPending atomic.Bool
	// uploadReportTime belongs to the reader.
	uploadReportTime time.Duration

	mutex    sync.Mutex
	requests slab[pendingRequest]
	batches  slab[pendingBatch]
	// queuedCount is the number of requests in the queue of admission.
	queuedCount int
	// takenBytes is the length of the last result of takeOutput, which the writer may still hold.
	takenBytes int
	// isOutputCharged is set once the output has been large, and isOutputDiscarded when ctx has ended after that.
	isOutputCharged, isOutputDiscarded bool
	// While isOutputWatched is set, progressTime is when the writer last took output, or when countProgress was seen to
	// change to progressCount.
	isOutputWatched bool
	progressTime    time.Duration
	progressCount   int64
	// spareOutput is the result of the last takeOutput.
	output, spareOutput []byte
	lingerPolicy        lingerPolicy
	waiting             waitingAnswers
	isLingering         bool
	isFlushDue          bool
	isInputEnded        bool
	routingState
	pushed pushedOutput
	// traceKeys holds the sampled actions whose responses are in output.
	traceKeys []tracing.Key
	admission admission.Connection
}

// writeScheduler makes the writer of an exchange call takeOutput.
type writeScheduler interface {
	// ScheduleWrite never blocks. A delay of 0 cancels a longer one.
	ScheduleWrite(delay time.Duration)
}

type pendingRequest struct {
	tag        uint64
	ticket     admission.Ticket
	batchIndex uint32
	traceKey   tracing.Key
}

type pendingBatch struct {
	arrivalTime, queueDelay time.Duration
	// referenceCount is the number of unanswered requests, plus 1 while the batch is being submitted.
	referenceCount, requestCount int32
	// isObserved is set once lingerPolicy has the latency of the batch.
	isObserved bool
	// A deferred batch is slow on purpose, so it is left out of all measures of latency.
	isDeferred bool
	// hasQueuedRequests is set if requests have moved from the batch to a queue.
	hasQueuedRequests bool
}

// initializeExchange prepares a zero exchange, whose ctx must end.
func (g *Gateway) initializeExchange(ctx context.Context, e *exchange, writer writeScheduler) {
	e.gateway, e.ctx, e.credential, e.writer, e.drained = g, ctx, auth.GetCredential(ctx), writer, make(chan struct{}, 1)
	e.id, e.lingerPolicy = g.lastExchangeID.Add(1), newLingerPolicy(g.options.MinLinger)
	g.admission.InitializeConnection(&e.admission, e.credential.GetId(), e)
}

func notifyChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// openBatch begins the submission of a batch, in which dequeuedCount requests leave the queue.
func (e *exchange) openBatch(batch pendingBatch, dequeuedCount int) (batchIndex uint32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	cpucache.Prefetch(e.credential)
	e.requests.prefetchNextElement()
	e.queuedCount -= dequeuedCount
	batch.referenceCount = 1
	return e.batches.addElement(batch)
}

// closeBatch ends the submission of a batch.
func (e *exchange) closeBatch(batchIndex uint32, hasQueuedRequests bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.batches.elements[batchIndex].value.hasQueuedRequests = hasQueuedRequests
	e.releaseBatch(batchIndex)
	e.admission.Publish()
}

// admitRequest decides on a request of a batch that arrives now, and returns its token if it starts.
func (e *exchange) admitRequest(batchIndex uint32, request *admission.Request, encoded []byte) (token uint64, decision admission.Decision) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if request.Class == routing.ClassSession {
		e.countHomeStream()
	}
	ticket, decision := e.admission.AdmitRequest(request, encoded, e.batches.elements[batchIndex].value.arrivalTime)
	if decision == admission.DecisionStart {
		return e.addPendingRequest(pendingRequest{tag: request.Tag, ticket: ticket, batchIndex: batchIndex}), decision
	}
	if decision == admission.DecisionQueue {
		e.queuedCount++
	}
	return 0, decision
}

// startQueuedRequest returns the token of a request that has left the queue.
func (e *exchange) startQueuedRequest(request pendingRequest) (token uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.addPendingRequest(request)
}

func (e *exchange) addPendingRequest(request pendingRequest) (token uint64) {
	batch := &e.batches.elements[request.batchIndex].value
	batch.referenceCount++
	batch.requestCount++
	return uint64(e.requests.addElement(request))
}

// refuseRequest answers a request that was not admitted.
func (e *exchange) refuseRequest(tag uint64, response []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.appendResponse(tag, response)
}

// PrefetchReply implements routing.PrefetchSink.
func (e *exchange) PrefetchReply() { cpucache.Prefetch(e) }

// DeliverReply implements routing.Sink.
func (e *exchange) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status != routing.StatusAnswered {
		payload = getStatusResponse(status)
	}
	if status == routing.StatusOverloaded {
		e.gateway.counters.overloadedCount.Add(1)
	}
	e.finishRequest(token, payload, status == routing.StatusAnswered)
}

// finishRequest answers a request that has started. isAnswered means that response comes from the cluster.
func (e *exchange) finishRequest(token uint64, response []byte, isAnswered bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	cpucache.Prefetch(&e.batches.elements[0])
	cpucache.PrefetchCapacity(e.output[len(e.output):], min(len(response), maxPrefetchOutputBytes)+1)
	request := e.requests.elements[token].value
	e.requests.freeIndex(uint32(token))
	if batch := &e.batches.elements[request.batchIndex].value; !isAnswered {
		e.admission.CancelRequest(&request.ticket)
	} else if !e.admission.FinishRequest(&request.ticket, batch.arrivalTime+batch.queueDelay, len(response)) {
		e.gateway.counters.overloadedCount.Add(1)
		response = unreadOutputResponse
	}
	if request.traceKey != 0 {
		e.traceResult(request.traceKey)
	}
	e.appendResponse(request.tag, response)
	e.releaseBatch(request.batchIndex)
	e.advanceWrite()
}

// advanceWrite counts an answer that lingers toward an early write.
func (e *exchange) advanceWrite() {
	totalWait := e.gateway.messageRate.earlyWrite.getTotalWait()
	if totalWait == 0 || !e.isLingering || e.isFlushDue || e.waiting.dueOffset <= e.lingerPolicy.minDelay {
		return
	}
	if delay, isEarlier := e.waiting.addAnswer(e.gateway.options.Runtime.MonotonicTime(), totalWait); isEarlier {
		e.writer.ScheduleWrite(delay)
	}
}

func (e *exchange) appendResponse(tag uint64, response []byte) {
	if e.isOutputDiscarded {
		return
	}
	var storage [11]byte
	const maxOverheadBytes = 2 * len(storage)
	e.output = wire.AppendElement(growOutput(e.output, len(response)+maxOverheadBytes), response, wire.AppendVarintField(storage[:0], tagField, tag))
	e.chargeLargeOutput()
}

// chargeLargeOutput has an output of at least flushOutputBytes written at once, charged and watched.
func (e *exchange) chargeLargeOutput() {
	if len(e.output) < flushOutputBytes {
		return
	}
	e.requestFlush()
	e.admission.SetOutput(len(e.output) + e.takenBytes)
	e.watchOutput()
	if !e.isOutputCharged {
		e.isOutputCharged = true
		context.AfterFunc(e.ctx, e.discardOutput)
	}
}

func (e *exchange) discardOutput() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.dropOutput()
}

func (e *exchange) dropOutput() {
	e.isOutputDiscarded, e.output, e.takenBytes = true, nil, 0
	e.admission.SetOutput(0)
}

// releaseBatch drops one reference to a batch, and decides when the output is written.
func (e *exchange) releaseBatch(batchIndex uint32) {
	batch := &e.batches.elements[batchIndex].value
	batch.referenceCount--
	// A batch that has been through the queue is one of many parts of the original, so its end is no reason to write.
	isPart := batch.queueDelay > 0 || batch.requestCount == 0 && batch.hasQueuedRequests
	if !isPart && !batch.isObserved && isMostlyAnswered(batch.referenceCount, batch.requestCount) {
		batch.isObserved = true
		e.lingerPolicy.observeBatch(e.gateway.options.Runtime.MonotonicTime() - batch.arrivalTime)
	}
	isComplete, arrivalTime := batch.referenceCount == 0, batch.arrivalTime
	if isComplete {
		e.freeBatch(batchIndex)
	}
	switch {
	case isComplete && (!isPart || e.isInputEnded):
		e.requestFlush()
	case len(e.output) > 0 && !e.isLingering && !e.isFlushDue:
		now := e.gateway.options.Runtime.MonotonicTime()
		delay := e.lingerPolicy.computeDelay(now-arrivalTime, e.gateway.messageRate.shouldLinger.Load())
		e.isLingering, e.waiting = true, waitingAnswers{firstTime: now, dueOffset: delay}
		e.writer.ScheduleWrite(delay)
	}
}

func (e *exchange) freeBatch(batchIndex uint32) {
	if batch := &e.batches.elements[batchIndex].value; !batch.isDeferred {
		e.gateway.counters.observeLatency(e.gateway.options.Runtime.MonotonicTime()-batch.arrivalTime, batch.requestCount)
	}
	e.batches.freeIndex(batchIndex)
	e.admission.Publish()
}

func (e *exchange) requestFlush() {
	if !e.isFlushDue {
		e.isFlushDue = true
		e.writer.ScheduleWrite(0)
	}
}

// takeOutput returns the unwritten responses, which are valid until the next call. isFinished means that no more will come.
func (e *exchange) takeOutput() (output []byte, isFinished bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.admission.Publish()
	if len(e.pushed.elements) > 0 && !e.isOutputDiscarded && (e.pushed.isUrgent || len(e.output) > 0) {
		e.appendPushedOutput()
	}
	if e.isRouted && len(e.output) > 0 && e.gateway.messageRate.isBusy.Load() {
		e.output = wire.AppendVarintField(e.output, wire.IsBusyField, 1)
	}
	if e.isHomeStream && len(e.output) > 0 {
		e.announceFailoverTimeout()
	}
	e.traceKeys = e.gateway.traceStage(e.traceKeys, tracing.StageLinger)
	output, e.isLingering, e.isFlushDue = e.output, false, false
	e.output, e.spareOutput = e.spareOutput, wire.ResetBuffer(output)
	e.takenBytes = len(output)
	if e.isOutputWatched {
		e.progressTime = e.gateway.options.Runtime.MonotonicTime()
	}
	e.admission.SetOutput(len(output))
	if len(output) >= flushOutputBytes {
		notifyChannel(e.drained)
		e.writer.ScheduleWrite(0) // The next call shows that the writer has sent this output.
	}
	return output, e.isInputEnded && e.batches.isEmpty() && e.queuedCount == 0
}

func (e *exchange) isOutputFull() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.output) >= pauseOutputBytes || len(e.output) >= flushOutputBytes && e.admission.IsOutputOverBudget()
}

// waitForWriter blocks while the caller is not reading its responses, until the stream ends.
func (e *exchange) waitForWriter() {
	if !e.isOutputFull() {
		return
	}
	if _, isGRPC := peer.FromContext(e.ctx); isGRPC {
		defer e.gateway.pauseStream(e.ctx, e.cancel)()
	}
	for e.isOutputFull() && e.ctx.Err() == nil {
		select {
		case <-e.drained:
		case <-e.ctx.Done():
		}
	}
}

func (e *exchange) endInput() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isInputEnded = true
	e.requestFlush()
}
