package admission

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

const (
	// An ordinary request is refused once it has waited for maxWait or half of its timeout. The other half is for its
	// execution, so that the shards do no work whose caller has given up.
	maxWait = 2500 * time.Millisecond
	// minSweepInterval bounds the work for a lane whose requests expire out of order.
	minSweepInterval = 10 * time.Millisecond
	// quantumBytes is the cost that a lane starts in one turn, so that the responses can share a write.
	quantumBytes = 16 << 10
	// queuedOverheadBytes estimates the memory that tracks a queued request.
	queuedOverheadBytes = 160
	// maxChunkBytes is the size of the largest allocation that the encoded requests of a lane share.
	maxChunkBytes = 4 << 10
)

// A connection's requests wait in one lane for each obstacle, so none waits behind a request with another obstacle.
const (
	noLane uint32 = iota
	// connectionLane is for requests whose connection, credential or node has too much in flight.
	connectionLane
	// memoryLane is for requests that exceed a budget.
	memoryLane
	deferredLane
	// The lane of a key that has too much in flight has the key's hash as its number.
	firstKeyLane = 1 << 31
)

// QueuedRequest is a request that has waited.
type QueuedRequest struct {
	Request
	Connection  *Connection
	Encoded     []byte
	ArrivalTime time.Duration
	// IsExpired is set if the request has waited too long. Otherwise it has started, with Ticket.
	IsExpired bool
	Ticket    Ticket
}

func (r *QueuedRequest) getExpiryTime() time.Duration {
	if r.IsDeferred {
		return r.ArrivalTime + r.Timeout
	}
	return r.ArrivalTime + min(r.Timeout/2, maxWait)
}

// addQueueUsage charges the queue's memory for the request, or with a sign of -1 returns it.
func (r *QueuedRequest) addQueueUsage(sign int32) {
	pool := PoolDeferred
	if !r.IsDeferred {
		pool = PoolQueued
		r.Connection.queuedCount.Add(sign)
	}
	r.Connection.addUsage(pool, int64(sign)*int64(len(r.Encoded)+queuedOverheadBytes))
}

type laneID struct {
	connection *Connection
	number     uint32
}

// lane holds requests in arrival order, and is never empty.
type lane struct {
	laneID
	// credential and expiryTime, which is that of the first request, let a scan skip the lane with one cache miss.
	credential *credential
	expiryTime time.Duration
	// sweepTime is when a request expires that is behind one with a later expiry, or 0. lastExpiryTime is the latest expiry.
	sweepTime, lastExpiryTime time.Duration
	requests                  []QueuedRequest
	// chunk holds the latest encoded requests. It is only appended to, because requests that have left still refer to it.
	chunk []byte
}

// copyEncoded returns a copy of encoded that shares an allocation with its neighbors in the lane.
func (l *lane) copyEncoded(encoded []byte) []byte {
	if len(encoded) > maxChunkBytes/4 {
		return bytes.Clone(encoded)
	}
	if len(encoded) > cap(l.chunk)-len(l.chunk) {
		l.chunk = make([]byte, 0, max(len(encoded), min((len(l.requests)+1)*queuedOverheadBytes, maxChunkBytes)))
	}
	l.chunk = append(l.chunk, encoded...)
	return slices.Clip(l.chunk[len(l.chunk)-len(encoded):])
}

// queue serves its lanes in round-robin order.
type queue struct {
	mutex sync.Mutex
	// lanes is in the order of the next turns.
	lanes []*lane
	// lanesByID lacks each Connection.mainLane.
	lanesByID map[laneID]*lane
}

// findLane returns the lane of connection with laneNumber, or nil.
func (q *queue) findLane(connection *Connection, laneNumber uint32) *lane {
	if laneNumber == connectionLane {
		return connection.mainLane.Load()
	}
	return q.lanesByID[laneID{connection, laneNumber}]
}

// setLane stores what findLane returns for id.
func (q *queue) setLane(id laneID, value *lane) {
	switch {
	case id.number == connectionLane:
		id.connection.mainLane.Store(value)
	case value == nil:
		delete(q.lanesByID, id)
	default:
		q.lanesByID[id] = value
	}
}

// addRequest copies request and its Encoded field into a lane.
func (q *queue) addRequest(laneNumber uint32, request *QueuedRequest) {
	target := q.findLane(request.Connection, laneNumber)
	if target == nil {
		target = &lane{laneID: laneID{request.Connection, laneNumber}, credential: request.Connection.credential, expiryTime: request.getExpiryTime()}
		q.lanes = append(q.lanes, target)
		q.setLane(target.laneID, target)
	}
	request.Encoded = target.copyEncoded(request.Encoded)
	target.requests = append(target.requests, *request)
	target.recordExpiry(request.getExpiryTime())
}

func (l *lane) recordExpiry(expiryTime time.Duration) {
	if expiryTime >= l.lastExpiryTime {
		l.lastExpiryTime = expiryTime
	} else if l.sweepTime == 0 || expiryTime < l.sweepTime {
		l.sweepTime = expiryTime
	}
}

// takeExpiredRequests moves all expired requests of the lane to due.
func (l *lane) takeExpiredRequests(due []QueuedRequest, now time.Duration) []QueuedRequest {
	l.sweepTime, l.lastExpiryTime = 0, 0
	l.requests = slices.DeleteFunc(l.requests, func(request QueuedRequest) bool {
		if request.IsExpired = now >= request.getExpiryTime(); request.IsExpired {
			request.addQueueUsage(-1)
			due = append(due, request)
		} else {
			l.recordExpiry(request.getExpiryTime())
		}
		return request.IsExpired
	})
	if l.sweepTime != 0 {
		l.sweepTime = max(l.sweepTime, now+minSweepInterval)
	}
	return due
}

// findEarlierLane returns the lane of connection whose requests one with keyHash must not overtake, or noLane.
func (q *queue) findEarlierLane(connection *Connection, keyHash uint32) uint32 {
	for _, number := range [...]uint32{connectionLane, keyHash} {
		if q.findLane(connection, number) != nil {
			return number
		}
	}
	return noLane
}

// admitContendedRequest is AdmitRequest for a request that may have to wait. It takes the queue's mutex only if
// the request or another of its connection does.
func (c *Connection) admitContendedRequest(request *Request, ticket Ticket, encoded []byte, now time.Duration) (Ticket, Decision) {
	q, laneNumber := &c.controller.queue, deferredLane
	if !request.IsDeferred {
		ticket.keyHash = c.controller.hashKey(request.Key)
		if laneNumber = c.findObstacle(&ticket, 0); laneNumber == noLane && c.queuedCount.Load() > 0 {
			q.mutex.Lock()
			laneNumber = q.findEarlierLane(c, ticket.keyHash)
			q.mutex.Unlock()
		}
	}
	if laneNumber == noLane {
		c.chargeTicket(&ticket)
		return ticket, DecisionStart
	}
	return Ticket{}, c.queueRequest(laneNumber, request, encoded, now)
}

// queueRequest adds a request to the connection's lane with laneNumber, if the queue has memory for it.
func (c *Connection) queueRequest(laneNumber uint32, request *Request, encoded []byte, now time.Duration) Decision {
	q, pool := &c.controller.queue, PoolQueued
	if request.IsDeferred {
		pool = PoolDeferred
	}
	if !c.hasMemory(pool, 0, int64(len(encoded))) {
		return DecisionRefuseQueue
	}
	queued := QueuedRequest{Request: *request, Connection: c, Encoded: encoded, ArrivalTime: now}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued.addQueueUsage(1)
	q.addRequest(laneNumber, &queued)
	return DecisionQueue
}

// HasQueuedRequests reports whether TakeDueRequests has anything to decide.
func (c *Controller) HasQueuedRequests() bool {
	return c.usage[PoolQueued].Load()+c.usage[PoolDeferred].Load() > 0
}

// TakeDueRequests appends to due the queued requests that start or expire now, until it has about maxCount. Those of one
// turn of a connection are adjacent. Call it every millisecond or two while HasQueuedRequests is true.
func (c *Controller) TakeDueRequests(due []QueuedRequest, maxCount int) []QueuedRequest {
	now, q := c.options.GetTime(), &c.queue
	c.UpdateLimit(now)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A lane that has had a turn moves to the end, where this loop meets it again.
	keptCount, index := 0, 0
	for ; index < len(q.lanes) && len(due) < maxCount; index++ {
		current, earlierCount := q.lanes[index], len(due)
		if current.sweepTime != 0 && now >= current.sweepTime {
			due = current.takeExpiredRequests(due, now)
		}
		if now >= current.expiryTime || !c.isBlocked(current) {
			due = c.serveLane(current, due, now, maxCount)
		}
		switch {
		case len(current.requests) == 0:
			q.setLane(current.laneID, nil)
		case len(due) > earlierCount && !due[len(due)-1].IsExpired:
			q.lanes = append(q.lanes, current)
		default:
			q.lanes[keptCount] = current
			keptCount++
		}
	}
	q.lanes = slices.Delete(q.lanes, keptCount, index)
	return due
}

// isBlocked cheaply finds most of the lanes whose first request cannot start.
func (c *Controller) isBlocked(waiting *lane) bool {
	if waiting.number == deferredLane {
		return c.usage[PoolInteractive].Load() >= c.limiter.getLimit(priorityDeferred)
	}
	var keyBytes int64
	if waiting.number >= firstKeyLane {
		keyBytes = c.keys.getCost(waiting.number)
	}
	isBlocked := c.computeHeadroom(waiting.credential) <= keyBytes
	if isBlocked {
		c.limiter.markBinding(priorityOrdinary)
	}
	return isBlocked
}

// serveLane gives one turn to served. A request that has met another obstacle moves to the lane for that.
func (c *Controller) serveLane(served *lane, due []QueuedRequest, now time.Duration, maxCount int) []QueuedRequest {
	for startedBytes := int64(0); len(served.requests) > 0 && startedBytes < quantumBytes && len(due) < maxCount; {
		first := &served.requests[0]
		obstacle := noLane
		if first.IsExpired = now >= first.getExpiryTime(); !first.IsExpired {
			obstacle = c.startQueuedRequest(first, startedBytes)
		}
		if obstacle == served.number || obstacle == connectionLane {
			break
		}
		if obstacle != noLane {
			c.queue.addRequest(obstacle, first)
		} else {
			if !first.IsExpired {
				startedBytes += int64(first.Ticket.costBytes)
			}
			first.addQueueUsage(-1)
			due = append(due, *first)
		}
		*first, served.requests = QueuedRequest{}, served.requests[1:]
	}
	if len(served.requests) > 0 {
		served.expiryTime = served.requests[0].getExpiryTime()
	}
	return due
}

// startQueuedRequest charges request and returns noLane, or else returns the lane for its obstacle. slackBytes is
// the cost that has started in this turn, which does not end the turn.
func (c *Controller) startQueuedRequest(request *QueuedRequest, slackBytes int64) (obstacle uint32) {
	connection := request.Connection
	request.Ticket = connection.makeTicket(&request.Request)
	switch {
	case !request.IsDeferred:
		request.Ticket.keyHash = c.hashKey(request.Key)
		obstacle = connection.findObstacle(&request.Ticket, slackBytes)
	case c.usage[PoolInteractive].Load()-slackBytes >= c.limiter.getLimit(priorityDeferred),
		!connection.hasMemoryFor(&request.Ticket, &[PoolResponses + 1]int64{}):
		obstacle = deferredLane
	default:
		c.limiter.markBinding(priorityDeferred)
	}
	if obstacle == noLane {
		connection.chargeTicket(&request.Ticket)
	}
	return obstacle
}
