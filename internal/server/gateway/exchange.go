package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// flushOutputBytes of responses are written without waiting for more.
	flushOutputBytes = 32 << 10
	// With pauseOutputBytes of unwritten responses, the exchange stops reading requests.
	pauseOutputBytes = 1 << 20
	// With maxOutputBytes, it replaces further answers by a short CODE_OVERLOADED.
	maxOutputBytes     = 64 << 20
	maxWarmOutputBytes = 512

	// deferredLinger is how long the answer to a deferred request waits to share the write of the next game tick.
	deferredLinger = 60 * time.Millisecond
	// saturatedLinger is how long an answer waits for the rest of its batch on a saturated node. The answers of a batch
	// are then far apart, and writing them as they come would triple the writes just when CPU is short.
	saturatedLinger = 40 * time.Millisecond
	// A batch that has been queued for overloadAge shows that the cluster is short of CPU. Its answers wait for
	// 1/queuedLingerDivisor of its queue delay, up to maxQueuedLinger, so the longer the queue, the fewer the writes.
	queuedLingerDivisor = 3
	maxQueuedLinger     = 100 * time.Millisecond
)

// exchange is the state of one stream, or of one unary call: its requests in flight and its unwritten
// responses.
//
// The answers to one batch come from many shards at different times, and a write costs far more than a
// request. So an answer is only appended to output, still encoded, with its tag added. The writer is
// woken when some batch is completely answered, or else after the delay that lingerPolicy chooses, so
// that one slow request does not hold back the others.
type exchange struct {
	gateway    *Gateway
	ctx        context.Context
	credential *meridianv1.Credential
	// isStream is false for a unary call, which has no guaranteed share: its caller could claim it many times.
	isStream bool
	writer   writeScheduler
	// drained is signalled when the writer has taken output.
	drained       chan struct{}
	isPingPending atomic.Bool
	// queuedBytes is the exchange's part of the requestQueues, and is under their mutex.
	queuedBytes [queueKindCount]int64

	mutex    sync.Mutex
	requests slab[pendingRequest]
	batches  slab[pendingBatch]
	usage    [routing.ClassCount]int64
	// The node's counters lack usageChange and load until publishLoad, because every core writes to them.
	usageChange [routing.ClassCount]int64
	load        loadSample
	// spareOutput is the result of the last takeOutput.
	output, spareOutput []byte
	lingerPolicy        lingerPolicy
	isLingering         bool
	hasDelayedOutput    bool
	isFlushDue          bool
	isInputEnded        bool
}

// writeScheduler makes the writer of an exchange call takeOutput.
type writeScheduler interface {
	// ScheduleWrite never blocks. A delay of 0 cancels a longer one.
	ScheduleWrite(delay time.Duration)
}

type pendingRequest struct {
	tag        uint64
	cost       int64
	batchIndex uint32
	class      routing.Class
	isAction   bool
	bookIndex  uint16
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

func (g *Gateway) makeExchange(ctx context.Context, writer writeScheduler, isStream bool) exchange {
	return exchange{
		gateway: g, ctx: ctx, credential: auth.GetCredential(ctx), isStream: isStream, writer: writer, drained: make(chan struct{}, 1),
		lingerPolicy: newLingerPolicy(g.options.MinLinger, g.options.MaxLinger),
	}
}

func notifyChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (e *exchange) openBatch(now time.Duration, isDeferred bool) (batchIndex uint32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	cpucache.Prefetch(e.credential)
	e.requests.prefetchNextElement()
	return e.batches.addElement(pendingBatch{arrivalTime: now, referenceCount: 1, isDeferred: isDeferred})
}

// startQueuedBatch records that a batch leaves its queue.
func (e *exchange) startQueuedBatch(batchIndex uint32, queueDelay time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.batches.elements[batchIndex].value.queueDelay = queueDelay
}

// publishUsage lets the first part of a large batch count against the node's limits.
func (e *exchange) publishUsage() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.publishLoad()
}

func (e *exchange) getUsage(class routing.Class) int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.usage[class]
}

// closeBatch ends the submission of a batch.
func (e *exchange) closeBatch(batchIndex uint32, hasQueuedRequests bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.batches.elements[batchIndex].value.hasQueuedRequests = hasQueuedRequests
	e.releaseBatch(batchIndex)
	e.publishLoad()
}

// admitRequest charges request to the budgets and returns its token, or else the response that refuses it.
func (e *exchange) admitRequest(request pendingRequest) (token uint64, refusal []byte) {
	g := e.gateway
	nodeUsage, nodeLimit := &g.usage[request.class], g.getNodeLimit(request.class, e.isStream)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch used := e.usage[request.class]; {
	case used >= g.options.Budgets.ConnectionBytes[request.class]:
		return 0, connectionBudgetResponse
	case nodeUsage.Load()+e.usageChange[request.class] >= nodeLimit && (!e.isStream || used > g.getGuaranteedShare(nodeLimit)):
		return 0, nodeBudgetResponse
	}
	e.usage[request.class] += request.cost
	e.usageChange[request.class] += request.cost
	batch := &e.batches.elements[request.batchIndex].value
	batch.referenceCount++
	batch.requestCount++
	if batch.isDeferred {
		g.limiter.deferred.inFlightCount.Add(1)
	}
	g.limiter.books.addOrders(request.bookIndex, 1)
	if !e.isStream && request.class == routing.ClassInteractive {
		g.unaryBytes.Add(request.cost)
	}
	return uint64(e.requests.addElement(request)), nil
}

// refuseRequest answers a request that was not admitted.
func (e *exchange) refuseRequest(tag uint64, response []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.appendResponse(tag, response)
}

// WarmReply implements routing.WarmSink.
func (e *exchange) WarmReply() { cpucache.Prefetch(e) }

// DeliverReply implements routing.Sink.
func (e *exchange) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status != routing.StatusAnswered {
		payload = getStatusResponse(status)
	}
	if status == routing.StatusOverloaded {
		e.gateway.counters.overloadedCount.Add(1)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	cpucache.Prefetch(&e.batches.elements[0])
	cpucache.PrefetchCapacity(e.output[len(e.output):], min(len(payload), maxWarmOutputBytes)+1)
	request := e.requests.elements[token].value
	e.requests.freeIndex(uint32(token))
	e.usage[request.class] -= request.cost
	e.usageChange[request.class] -= request.cost
	e.reportLoad(request, status)
	if len(e.output) >= maxOutputBytes {
		payload = unreadOutputResponse
	}
	e.appendResponse(request.tag, payload)
	e.releaseBatch(request.batchIndex)
}

func (e *exchange) reportLoad(request pendingRequest, status routing.Status) {
	batch, limiter := &e.batches.elements[request.batchIndex].value, &e.gateway.limiter.deferred
	if batch.isDeferred {
		limiter.inFlightCount.Add(-1)
	}
	e.gateway.limiter.books.addOrders(request.bookIndex, -1)
	if request.class != routing.ClassInteractive {
		return
	}
	if !e.isStream {
		e.gateway.unaryBytes.Add(-request.cost)
	}
	if status == routing.StatusAnswered {
		e.load.answeredBytes += request.cost
	}
	if request.isAction && status != routing.StatusOverloaded && !batch.isDeferred {
		e.load.observeAction(e.gateway.options.Runtime.MonotonicTime()-batch.arrivalTime, batch.queueDelay, time.Duration(limiter.lateLatency.Load()))
	}
}

// publishLoad runs when a batch has been submitted or answered, and at each write.
func (e *exchange) publishLoad() {
	for class, change := range e.usageChange {
		if change != 0 {
			e.gateway.usage[class].Add(change)
		}
	}
	if e.load != (loadSample{}) {
		e.gateway.limiter.addSample(e.load)
	}
	e.usageChange, e.load = [routing.ClassCount]int64{}, loadSample{}
}

func (e *exchange) appendResponse(tag uint64, response []byte) {
	var storage [11]byte
	e.output = wire.AppendElement(e.output, response, wire.AppendVarintField(storage[:0], tagField, tag))
	if len(e.output) >= flushOutputBytes {
		e.requestFlush()
	}
}

// releaseBatch drops one reference to a batch, and decides when the output is written.
func (e *exchange) releaseBatch(batchIndex uint32) {
	batch := &e.batches.elements[batchIndex].value
	switch batch.referenceCount--; {
	case batch.isDeferred:
		e.releaseDelayedBatch(batchIndex, deferredLinger)
		return
	case batch.queueDelay >= overloadAge:
		e.releaseDelayedBatch(batchIndex, min(batch.queueDelay/queuedLingerDivisor, maxQueuedLinger))
		return
	case batch.requestCount == 0 && batch.hasQueuedRequests:
		e.releaseDelayedBatch(batchIndex, e.lingerPolicy.maxDelay)
		return
	}
	if !batch.isObserved && isMostlyAnswered(batch.referenceCount, batch.requestCount) {
		batch.isObserved = true
		e.lingerPolicy.observeBatch(e.gateway.options.Runtime.MonotonicTime() - batch.arrivalTime)
	}
	if batch.referenceCount == 0 {
		e.freeBatch(batchIndex)
		e.requestFlush()
	} else if len(e.output) > 0 && !e.isLingering && !e.isFlushDue {
		e.isLingering = true
		e.writer.ScheduleWrite(e.computeLinger(batch))
	}
}

func (e *exchange) computeLinger(batch *pendingBatch) time.Duration {
	if e.gateway.limiter.isSaturated.Load() {
		return saturatedLinger
	}
	return e.lingerPolicy.computeDelay(e.gateway.options.Runtime.MonotonicTime() - batch.arrivalTime)
}

func (e *exchange) freeBatch(batchIndex uint32) {
	if batch := &e.batches.elements[batchIndex].value; !batch.isDeferred {
		e.gateway.counters.observeLatency(e.gateway.options.Runtime.MonotonicTime()-batch.arrivalTime, batch.requestCount)
	}
	e.batches.freeIndex(batchIndex)
	e.publishLoad()
}

// releaseDelayedBatch is releaseBatch for a batch whose completion is not worth a write before linger has passed.
func (e *exchange) releaseDelayedBatch(batchIndex uint32, linger time.Duration) {
	if e.batches.elements[batchIndex].value.referenceCount == 0 {
		e.freeBatch(batchIndex)
	}
	if (len(e.output) > 0 || e.isInputEnded) && !e.hasDelayedOutput && !e.isLingering && !e.isFlushDue {
		e.hasDelayedOutput = true
		e.writer.ScheduleWrite(linger)
	}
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
	e.publishLoad()
	output, e.isLingering, e.hasDelayedOutput, e.isFlushDue = e.output, false, false, false
	e.output, e.spareOutput = e.spareOutput, wire.ResetBuffer(output)
	if len(output) >= pauseOutputBytes {
		notifyChannel(e.drained)
	}
	return output, e.isInputEnded && e.batches.isEmpty()
}

func (e *exchange) isOutputFull() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.output) >= pauseOutputBytes
}

// waitForWriter blocks while the caller is not reading its responses, until the stream ends.
func (e *exchange) waitForWriter() {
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
