package admission

import (
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	// Beyond the limit, a request may still start within a reserve. Its credential, its connection and its key each
	// contribute 1/reserveDivisor of what they hold less than the limit. So whoever holds the least starts first.
	reserveDivisor, scopeCount = 8, 3
	// Every action is a latency sample, and one in readsPerSample reads. Reads stay fast when only the log is saturated.
	readsPerSample = 8
	// A large response is copied on its way from the shard, so it reserves responseCopyCount times its size, up to a
	// quarter of the budget. That also bounds how long one caller's reads occupy a shard.
	responseCopyCount = 4
	// SmallOutputBytes of responses are part of a connection's fixed memory, and are not charged.
	SmallOutputBytes = 32 << 10
)

// Connection is the admission state of a stream or of a unary call. Its owner must serialize the calls of its methods.
//
// Every core writes to the counters of the node and of a credential, so they lack a connection's changes until Publish.
type Connection struct {
	controller  *Controller
	credential  *credential
	unpublished [PoolResponses + 1]int64
	measurement measurement
	// outputBytes is the part of PoolResponses that SetOutput has charged.
	outputBytes int64
	readCount   uint32
	refusals    refusalHistory
	// queuedCount is the number of the connection's ordinary requests in the queue.
	queuedCount atomic.Int32
	// mainLane is the connection's lane with the number connectionLane, or nil. The queue's mutex guards changes.
	mainLane atomic.Pointer[lane]
	// lastTurnWait is how long the request had waited that last left that lane, at lastTurnTime. The queue's mutex guards both.
	lastTurnTime, lastTurnWait time.Duration
	usage                      usage
	group                      *ResponseGroup
	// Owner is for the caller of Controller.TakeDueRequests.
	Owner any
}

// InitializeConnection prepares a zero Connection, which must not be copied afterwards.
func (c *Controller) InitializeConnection(connection *Connection, credentialID uint64, owner any) {
	state, isFound := c.credentials.Load(credentialID)
	if !isFound {
		state, _ = c.credentials.LoadOrStore(credentialID, &credential{})
	}
	connection.controller, connection.credential, connection.Owner = c, state.(*credential), owner
}

// ResponseGroup gives several Connections, such as the unary calls of one socket, the share of PoolResponses of one.
type ResponseGroup struct{ usedBytes atomic.Int64 }

// JoinGroup must precede the connection's first charge.
func (c *Connection) JoinGroup(group *ResponseGroup) { c.group = group }

// AdmitRequest decides on a request that arrives at now. It copies encoded if it queues the request.
func (c *Connection) AdmitRequest(request *Request, encoded []byte, now time.Duration) (Ticket, Decision) {
	isOrdinary := !request.IsDeferred && request.getPool() == PoolInteractive
	if isOrdinary && c.isLateRetry(request.Timeout, now) {
		return Ticket{}, DecisionRefuseQueue
	}
	if isOrdinary && c.mainLane.Load() != nil {
		// The request must not overtake that lane, and meets its other obstacles when it leaves it.
		return Ticket{}, c.queueRequest(connectionLane, request, encoded, now)
	}
	ticket := c.makeTicket(request)
	switch {
	case ticket.pool != PoolInteractive:
		if !c.hasMemory(ticket.pool, c.unpublished[ticket.pool], int64(ticket.costBytes)) {
			return Ticket{}, DecisionRefuseBudget
		}
	case request.IsDeferred || c.queuedCount.Load() > 0 || !c.isFarBelowLimit() || !c.hasMemoryFor(&ticket, &c.unpublished):
		c.Publish()
		return c.admitContendedRequest(request, ticket, encoded, now)
	default:
		c.measurement.startedBytes += int64(ticket.costBytes)
	}
	c.unpublished[ticket.pool] += int64(ticket.costBytes)
	c.unpublished[PoolResponses] += int64(ticket.reservedBytes)
	return ticket, DecisionStart
}

// IsQueueing reports whether the connection's next ordinary request is likely to be queued.
func (c *Connection) IsQueueing() bool { return c.mainLane.Load() != nil }

// isFarBelowLimit is true below saturation, where keys are not counted.
func (c *Connection) isFarBelowLimit() bool {
	return c.controller.usage[PoolInteractive].Load()+c.unpublished[PoolInteractive] < c.controller.limiter.getLimit(priorityOrdinary)/2
}

func (c *Connection) makeTicket(request *Request) Ticket {
	expectedBytes := c.credential.responseRatios[request.ResponseKind].estimateResponse(request.MaxResponseBytes)
	reservedBytes := expectedBytes
	if expectedBytes > SmallOutputBytes {
		copiedBytes := SmallOutputBytes + responseCopyCount*int64(expectedBytes-SmallOutputBytes)
		reservedBytes = max(expectedBytes, int32(min(copiedBytes, c.controller.options.Budgets[PoolResponses]/4)))
	}
	return Ticket{
		costBytes: request.CostBytes, reservedBytes: reservedBytes, maxResponseBytes: request.MaxResponseBytes,
		pool: request.getPool(), responseKind: request.ResponseKind, isMeasured: request.Class == routing.ClassInteractive, isAction: request.IsAction,
	}
}

func (c *Connection) hasMemoryFor(ticket *Ticket, unpublished *[PoolResponses + 1]int64) bool {
	return c.hasMemory(PoolInteractive, unpublished[PoolInteractive], int64(ticket.costBytes)) &&
		(ticket.maxResponseBytes == 0 || c.hasResponseMemory(unpublished[PoolResponses], int64(ticket.reservedBytes)))
}

// hasResponseMemory is hasMemory for the response of a request. It records a shortage.
func (c *Connection) hasResponseMemory(unpublishedBytes, sizeBytes int64) bool {
	hasMemory := c.hasMemory(PoolResponses, unpublishedBytes, sizeBytes)
	if !hasMemory {
		c.controller.hasResponseShortage.CompareAndSwap(false, true)
	}
	return hasMemory
}

// findObstacle returns the lane in which an ordinary request has to wait, or noLane if it may start. slackBytes of the
// cost in flight are disregarded. It is safe for concurrent use.
func (c *Connection) findObstacle(ticket *Ticket, slackBytes int64) (laneNumber uint32) {
	if !c.hasMemoryFor(ticket, &[PoolResponses + 1]int64{}) {
		return memoryLane
	}
	headroomBytes := c.controller.computeHeadroom(c.credential) + (reserveDivisor+scopeCount)*slackBytes - c.usage[PoolInteractive].Load()
	switch {
	case headroomBytes <= 0:
		laneNumber = connectionLane
	case headroomBytes <= c.controller.keys.getCost(ticket.keyHash):
		laneNumber = ticket.keyHash
	default:
		return noLane
	}
	c.controller.limiter.markBinding(priorityOrdinary)
	return laneNumber
}

// computeHeadroom returns the cost in flight of a connection plus that of a key at which a request of owner has to wait.
func (c *Controller) computeHeadroom(owner *credential) int64 {
	return (reserveDivisor+scopeCount)*c.limiter.getLimit(priorityOrdinary) -
		reserveDivisor*c.usage[PoolInteractive].Load() - owner.usage[PoolInteractive].Load()
}

// chargeTicket starts an interactive request, and publishes that at once. It is safe for concurrent use.
func (c *Connection) chargeTicket(ticket *Ticket) {
	c.addUsage(PoolInteractive, int64(ticket.costBytes))
	c.addUsage(PoolResponses, int64(ticket.reservedBytes))
	c.controller.keys.addCost(ticket.keyHash, ticket.costBytes)
	if ticket.isInAgeShare {
		c.credential.ageShareBytes.Add(int64(ticket.costBytes))
	}
	c.controller.limiter.addMeasurement(measurement{startedBytes: int64(ticket.costBytes)})
}

// CancelRequest returns the charges of a request that the cluster has not answered.
func (c *Connection) CancelRequest(ticket *Ticket) {
	c.unpublished[ticket.pool] -= int64(ticket.costBytes)
	c.unpublished[PoolResponses] -= int64(ticket.reservedBytes)
	c.controller.keys.addCost(ticket.keyHash, -ticket.costBytes)
	if ticket.isInAgeShare {
		c.credential.ageShareBytes.Add(-int64(ticket.costBytes))
	}
}

// FinishRequest returns the charges of a request that started at startTime and that the cluster has answered. It
// reports whether the node has memory for the response.
func (c *Connection) FinishRequest(ticket *Ticket, startTime time.Duration, responseBytes int) (hasMemory bool) {
	c.CancelRequest(ticket)
	if !ticket.isAction {
		c.readCount++
	}
	if ticket.isMeasured && (ticket.isAction || c.readCount%readsPerSample == 1) {
		c.controller.limiter.addSample(&c.measurement, c.controller.options.GetTime()-startTime)
	}
	if ticket.maxResponseBytes != 0 {
		c.credential.responseRatios[ticket.responseKind].observeResponse(responseBytes, ticket.maxResponseBytes)
	}
	return responseBytes <= int(ticket.costBytes+ticket.reservedBytes) || c.outputBytes == 0 && responseBytes < SmallOutputBytes ||
		c.hasResponseMemory(c.unpublished[PoolResponses], int64(responseBytes))
}

// SetOutput charges the connection for sizeBytes of responses that its caller has not read, in place of the last size.
func (c *Connection) SetOutput(sizeBytes int) {
	if sizeBytes < SmallOutputBytes {
		sizeBytes = 0
	}
	if changeBytes := int64(sizeBytes) - c.outputBytes; changeBytes != 0 {
		c.outputBytes += changeBytes
		c.unpublished[PoolResponses] += changeBytes
		c.Publish()
	}
}

// IsOutputOverBudget reports whether the connection has unread responses and no memory for more.
func (c *Connection) IsOutputOverBudget() bool {
	return c.outputBytes > 0 && !c.hasMemory(PoolResponses, c.unpublished[PoolResponses], 0)
}

// IsCredentialOutputExcessive reports whether the credential's other connections alone hold three quarters of its share of
// PoolResponses, or take it above that share. The largest read of another credential would then find no memory.
func (c *Connection) IsCredentialOutputExcessive() bool {
	budgetBytes, credentialBytes := c.controller.options.Budgets[PoolResponses], c.credential.usage[PoolResponses].Load()
	otherBytes := credentialBytes - c.usage[PoolResponses].Load()
	return otherBytes > budgetBytes*3/8 || otherBytes > 0 && credentialBytes > budgetBytes/2
}

// Publish makes the connection's changes visible to the others. Call it after a batch of requests or of responses.
func (c *Connection) Publish() {
	for pool, changeBytes := range c.unpublished {
		c.addUsage(Pool(pool), changeBytes)
	}
	c.controller.limiter.addMeasurement(c.measurement)
	c.unpublished, c.measurement = [PoolResponses + 1]int64{}, measurement{}
}
