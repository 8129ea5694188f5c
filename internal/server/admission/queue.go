package admission

import (
	"bytes"
	"cmp"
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
	r.Connection.addUsage(pool, int64(sign)*r.getQueuedBytes())
}

func (r *QueuedRequest) getQueuedBytes() int64 { return int64(len(r.Encoded) + queuedOverheadBytes) }

type laneID struct {
	connection *Connection
	number     uint32
	// isDeferred is set for deferredLane, and for the lanes into which deferred requests step aside from it.
	isDeferred bool
}

// lane holds requests in arrival order, and is never empty.
type lane struct {
	laneID
	// credential and the times of the first request let a scan skip the lane with one cache miss.
	credential              *credential
	arrivalTime, expiryTime time.Duration
	// sweepTime is when a request expires that is behind one with a later expiry, or 0. lastExpiryTime is the latest expiry.
	sweepTime, lastExpiryTime time.Duration
	// turnEndTime is the arrival time up to which the present turn of a deferredLane lasts, or 0 between turns.
	turnEndTime time.Duration
	requests    []QueuedRequest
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
	// scannedCredentials holds those with waitStats.isInScan.
	scannedCredentials []*credential
	deferredShare      deferredShare
}

func (q *queue) getLane(id laneID) *lane {
	if id.number == connectionLane {
		return id.connection.mainLane.Load()
	}
	return q.lanesByID[id]
}

// findLane returns the lane of the ordinary requests of connection with laneNumber, or nil.
func (q *queue) findLane(connection *Connection, laneNumber uint32) *lane {
	return q.getLane(laneID{connection: connection, number: laneNumber})
}

// setLane stores what getLane returns for id.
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
	id := laneID{request.Connection, laneNumber, request.IsDeferred}
	target := q.getLane(id)
	if target == nil {
		target = &lane{laneID: id, credential: request.Connection.credential}
		target.arrivalTime, target.expiryTime = request.ArrivalTime, request.getExpiryTime()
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
			l.connection.refusals.addRefusal(request.Timeout, now)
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

// queueRequest adds a request to the connection's lane with laneNumber, if the queue has memory for it and can start it in time.
func (c *Connection) queueRequest(laneNumber uint32, request *Request, encoded []byte, now time.Duration) Decision {
	q, pool := &c.controller.queue, PoolQueued
	if request.IsDeferred {
		pool = PoolDeferred
	}
	if !c.hasMemory(pool, 0, int64(len(encoded))) {
		c.refusals.addRefusal(request.Timeout, now)
		return DecisionRefuseQueue
	}
	queued := QueuedRequest{Request: *request, Connection: c, Encoded: encoded, ArrivalTime: now}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !request.IsDeferred && q.wouldExpire(&queued, laneNumber) {
		c.refusals.addRefusal(request.Timeout, now)
		return DecisionRefuseQueue
	}
	queued.addQueueUsage(1)
	q.addRequest(laneNumber, &queued)
	return DecisionQueue
}

// HasQueuedRequests reports whether TakeDueRequests has anything to decide.
func (c *Controller) HasQueuedRequests() bool {
	return c.usage[PoolQueued].Load()+c.usage[PoolDeferred].Load() > 0
}

// CountLanes returns the number of lanes, with which the time of TakeDueRequests grows.
func (c *Controller) CountLanes() int {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	return len(c.queue.lanes)
}

// TakeDueRequests appends to due the queued requests that start or expire now, until it has about maxCount. Those of one
// turn of a connection are adjacent. Call it every few milliseconds while HasQueuedRequests is true.
func (c *Controller) TakeDueRequests(due []QueuedRequest, maxCount int) []QueuedRequest {
	now, q := c.options.GetTime(), &c.queue
	c.UpdateLimit(now)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deferredShare.updateDeficit(&c.limiter, now, c.usage[PoolDeferred].Load() > 0)
	// A lane that has had a turn moves to the end, where this loop meets it again.
	keptCount, index := 0, 0
	for ; index < len(q.lanes) && len(due) < maxCount; index++ {
		current, earlierCount := q.lanes[index], len(due)
		if current.sweepTime != 0 && now >= current.sweepTime {
			due = current.takeExpiredRequests(due, now)
		}
		if now >= current.expiryTime || !c.isBlocked(current) {
			due = c.serveTurn(current, due, now, maxCount)
		}
		switch c.observeLane(current); {
		case len(current.requests) == 0:
			q.setLane(current.laneID, nil)
		case len(due) > earlierCount && !due[len(due)-1].IsExpired && current.turnEndTime == 0:
			q.lanes = append(q.lanes, current)
		default:
			q.lanes[keptCount] = current
			keptCount++
		}
	}
	if index == len(q.lanes) {
		c.finishScan(now)
	}
	q.lanes = slices.Delete(q.lanes, keptCount, index)
	return due
}

// isBlocked cheaply finds most of the lanes whose first request cannot start.
func (c *Controller) isBlocked(waiting *lane) bool {
	if waiting.isDeferred {
		return c.isDeferredLimitReached(waiting.credential, 0)
	}
	var keyBytes int64
	if waiting.number >= firstKeyLane {
		keyBytes = c.keys.getCost(waiting.number)
	}
	isBlocked := c.computeHeadroom(waiting.credential) <= keyBytes
	if isBlocked {
		c.limiter.markBinding(priorityOrdinary)
	}
	return isBlocked && !c.hasCapacityByAge(waiting.credential, waiting.arrivalTime, 0)
}

func (c *Controller) isDeferredLimitReached(owner *credential, slackBytes int64) bool {
	if !c.queue.deferredShare.usesOrdinaryLimit {
		return c.usage[PoolInteractive].Load()-slackBytes >= c.limiter.getLimit(priorityDeferred)
	}
	isReached := c.computeHeadroom(owner)+(reserveDivisor+scopeCount)*slackBytes <= 0
	if isReached {
		c.limiter.markBinding(priorityOrdinary)
	}
	return isReached && !c.hasAgeShare(owner, slackBytes)
}

// serveTurn begins or continues the turn of served. That of deferred requests lasts for all that wait at its start, so a client's
// share follows its backlog. If it meets the limit, the lane stays ahead of the others.
func (c *Controller) serveTurn(served *lane, due []QueuedRequest, now time.Duration, maxCount int) []QueuedRequest {
	for {
		earlierCount := len(due)
		if due = c.serveLane(served, due, now, maxCount); len(due) == earlierCount || !served.isDeferred {
			return due
		}
		if served.turnEndTime = cmp.Or(served.turnEndTime, now); len(served.requests) == 0 || served.arrivalTime >= served.turnEndTime {
			served.turnEndTime = 0
			return due
		}
	}
}

// serveLane starts one quantum of served. A request that has met another obstacle moves to the lane for that.
func (c *Controller) serveLane(served *lane, due []QueuedRequest, now time.Duration, maxCount int) []QueuedRequest {
	for startedBytes := int64(0); len(served.requests) > 0 && startedBytes < quantumBytes && len(due) < maxCount; {
		first := &served.requests[0]
		obstacle := noLane
		if first.IsExpired = now >= first.getExpiryTime() || first.isTooLate(now, c.limiter.getRecentLatency()); !first.IsExpired {
			obstacle = c.startQueuedRequest(first, served.number, startedBytes)
		}
		if obstacle == served.number || obstacle == connectionLane || obstacle == deferredLane {
			break
		}
		if obstacle != noLane {
			c.queue.addRequest(obstacle, first)
		} else {
			if first.IsExpired {
				served.connection.refusals.addRefusal(first.Timeout, now)
			} else {
				startedBytes += int64(first.Ticket.costBytes)
			}
			if served.number == connectionLane {
				served.connection.lastTurnTime, served.connection.lastTurnWait = now, now-first.ArrivalTime
			}
			first.addQueueUsage(-1)
			due = append(due, *first)
		}
		*first, served.requests = QueuedRequest{}, served.requests[1:]
	}
	if len(served.requests) > 0 {
		served.arrivalTime, served.expiryTime = served.requests[0].ArrivalTime, served.requests[0].getExpiryTime()
	}
	return due
}

// startQueuedRequest charges request, the first of the lane laneNumber, and returns noLane, or else returns the lane for its obstacle. slackBytes is
// the cost that has started in this turn, which does not end the turn.
func (c *Controller) startQueuedRequest(request *QueuedRequest, laneNumber uint32, slackBytes int64) (obstacle uint32) {
	connection := request.Connection
	request.Ticket = connection.makeTicket(&request.Request)
	request.Ticket.keyHash = c.hashKey(request.Key)
	if !request.IsDeferred {
		obstacle = connection.findObstacle(&request.Ticket, slackBytes)
		if obstacle != noLane && obstacle != memoryLane && c.hasCapacityByAge(connection.credential, request.ArrivalTime, slackBytes) &&
			!connection.isFlooding(request.Ticket.keyHash) {
			obstacle = noLane
		}
		if obstacle == noLane {
			request.Ticket.isInAgeShare = connection.credential.waits.isOld(request.ArrivalTime)
			connection.credential.waits.startedBytes += request.getQueuedBytes()
		}
	} else if obstacle = connection.findDeferredObstacle(&request.Ticket, laneNumber, slackBytes); obstacle == noLane {
		// The oldest calls are those of the backlog, so the light connections keep their half.
		request.Ticket.isInAgeShare = true
		c.limiter.markBinding(priorityDeferred)
		c.queue.deferredShare.recordStart(request.Ticket.costBytes)
	}
	if obstacle == noLane {
		connection.chargeTicket(&request.Ticket)
	}
	return obstacle
}

// findDeferredObstacle is findObstacle for the first request of a deferred lane. Only an obstacle that lasts, and that is not one of
// the whole connection, gives a lane of its own, because the rest of a backlog is served in the order of its age.
func (c *Connection) findDeferredObstacle(ticket *Ticket, laneNumber uint32, slackBytes int64) uint32 {
	controller, keyHash := c.controller, ticket.keyHash
	switch {
	case controller.isDeferredLimitReached(c.credential, slackBytes), !c.hasMemory(PoolInteractive, 0, int64(ticket.costBytes)):
		return deferredLane
	case !c.hasMemoryFor(ticket, &[PoolResponses + 1]int64{}):
		return memoryLane
	case laneNumber == deferredLane && keyHash != 0 && controller.queue.getLane(laneID{c, keyHash, true}) != nil:
		return keyHash
	case !controller.queue.deferredShare.usesOrdinaryLimit || c.findObstacle(ticket, 0) == noLane:
		return noLane
	case controller.isKeyFlooding(keyHash):
		return keyHash
	// Beyond the share of the oldest requests, the backlog of a flood is shared like the flood.
	case !controller.hasAgeShare(c.credential, slackBytes) || c.isFlooding(keyHash):
		return deferredLane
	}
	return noLane
}
