package admission

import (
	"math"
	"time"
)

// Sharing alone starts the requests of whoever holds the least. The busiest connections and keys would then bear the whole of
// a deficit, and starve in a large one. So a part of each credential's cost in flight goes to its oldest requests instead, and a
// request that would expire in the queue is refused when it arrives. See journal/design/oldest-first.md.
const (
	// The oldest requests start until the old ones hold 1/ageShareDivisor of their credential's cost in flight.
	ageShareDivisor = 2
	// Age does not count for a connection or a key that holds 1/floodDivisor of the limit.
	floodDivisor = 6
	// A request counts as oldest if it arrived within ageTolerance of the oldest one, and that has waited for as long.
	ageTolerance = 25 * time.Millisecond
	// drainRateInterval is the time over which the rate of starts from the queue is measured.
	drainRateInterval = 100 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// waitStats describes the ordinary requests of one credential in the queue, as of the last whole scan. The queue's mutex guards it.
type waitStats struct {
	// oldestTime is the earliest arrival whose age counts, if hasOldest. nextOldestTime is that of the scan in progress, or never.
	oldestTime, nextOldestTime time.Duration
	hasOldest, isInScan        bool
	scanTime                   time.Duration
	// startedBytes of PoolQueued have started since intervalStartTime, which is 0 while nothing waits.
	startedBytes      int64
	intervalStartTime time.Duration
	// bytesPerSecond is a moving average, and drainTime the time that the queued requests need at that rate.
	bytesPerSecond float64
	drainTime      time.Duration
}

// isOldest reports whether a request that arrived at arrivalTime is among the oldest.
func (w *waitStats) isOldest(arrivalTime time.Duration) bool {
	return w.hasOldest && arrivalTime <= w.oldestTime+ageTolerance
}

// isOld reports whether a request that arrived at arrivalTime has waited at least three quarters as long as the oldest.
func (w *waitStats) isOld(arrivalTime time.Duration) bool {
	return w.hasOldest && arrivalTime <= w.oldestTime+(w.scanTime-w.oldestTime)/4
}

// wouldExpire reports whether an ordinary request that is about to join the lane laneNumber should be refused instead.
// That lane must be slow now or have been lately, which that of a light connection is not in a flood of others. The queue must
// have stood for a while, because the rate during a short stall predicts nothing.
func (q *queue) wouldExpire(request *QueuedRequest, laneNumber uint32) bool {
	now, connection := request.ArrivalTime, request.Connection
	stats, allowedWait := &connection.credential.waits, request.getExpiryTime()-now
	if laneNumber == memoryLane || stats.drainTime <= allowedWait*3/4 {
		return false
	}
	var laneWait, longestWait time.Duration
	if joined := q.findLane(connection, laneNumber); joined != nil {
		laneWait = now - joined.arrivalTime
	}
	if longestWait = laneWait; stats.hasOldest {
		longestWait = max(laneWait, now-stats.oldestTime)
	}
	if laneNumber == connectionLane && now-connection.lastTurnTime < allowedWait {
		laneWait = max(laneWait, connection.lastTurnWait)
	}
	return laneWait > allowedWait/8 && longestWait > allowedWait/2
}

// finishScan takes the result of a whole scan, after which queuedBytes wait.
func (w *waitStats) finishScan(now time.Duration, queuedBytes int64) {
	w.oldestTime, w.hasOldest, w.scanTime, w.isInScan = w.nextOldestTime, w.nextOldestTime <= now-ageTolerance, now, false
	switch elapsed := now - w.intervalStartTime; {
	case queuedBytes == 0:
		*w = waitStats{}
	case w.intervalStartTime == 0:
		w.intervalStartTime, w.startedBytes = now, 0
	case elapsed >= drainRateInterval:
		// The rate is at least a byte an interval, so 0 means that it is unknown.
		rate := float64(max(w.startedBytes, 1)) / elapsed.Seconds()
		if w.bytesPerSecond != 0 {
			rate = (rate + w.bytesPerSecond) / 2
		}
		w.bytesPerSecond, w.intervalStartTime, w.startedBytes = rate, now, 0
	}
	if w.bytesPerSecond != 0 {
		w.drainTime = time.Duration(float64(queuedBytes) / w.bytesPerSecond * float64(time.Second))
	}
}

// observeLane adds a lane that has had its chance of a turn to the scan in progress.
func (c *Controller) observeLane(scanned *lane) {
	stats := &scanned.credential.waits
	if !stats.isInScan {
		stats.isInScan, stats.nextOldestTime = true, never
		c.queue.scannedCredentials = append(c.queue.scannedCredentials, scanned.credential)
	}
	if len(scanned.requests) == 0 || scanned.arrivalTime >= stats.nextOldestTime || scanned.number == memoryLane || scanned.isDeferred {
		return
	}
	if !scanned.connection.isFlooding(c.hashKey(scanned.requests[0].Key)) {
		stats.nextOldestTime = scanned.arrivalTime
	}
}

func (c *Controller) finishScan(now time.Duration) {
	for _, owner := range c.queue.scannedCredentials {
		owner.waits.finishScan(now, owner.usage[PoolQueued].Load())
	}
	c.queue.scannedCredentials = c.queue.scannedCredentials[:0]
}

// isFlooding reports whether the connection or the key with keyHash holds too much for the age of its requests to count.
func (c *Connection) isFlooding(keyHash uint32) bool {
	return c.usage[PoolInteractive].Load() >= c.controller.getFloodBytes() || c.controller.isKeyFlooding(keyHash)
}

func (c *Controller) isKeyFlooding(keyHash uint32) bool {
	return keyHash != 0 && c.keys.getCost(keyHash) >= c.getFloodBytes()
}

func (c *Controller) getFloodBytes() int64 {
	return c.limiter.getLimit(priorityOrdinary) / floodDivisor
}

// hasCapacityByAge reports whether a request of owner that arrived at arrivalTime may start for its age, unless it is flooding.
func (c *Controller) hasCapacityByAge(owner *credential, arrivalTime time.Duration, slackBytes int64) bool {
	return owner.waits.isOldest(arrivalTime) && c.hasAgeShare(owner, slackBytes)
}

// hasAgeShare reports whether the old requests of owner hold less than their share, and the limit allows one more.
// They have a quantum more headroom than the lightest connection, which would otherwise take whatever becomes free.
func (c *Controller) hasAgeShare(owner *credential, slackBytes int64) bool {
	return owner.ageShareBytes.Load()-slackBytes < owner.usage[PoolInteractive].Load()/ageShareDivisor &&
		c.computeHeadroom(owner)+(reserveDivisor+scopeCount)*(quantumBytes+slackBytes) > 0
}
