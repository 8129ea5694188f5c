package overload

import (
	"cmp"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/retry"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

// The defaults of a game server and of the SDK.
const (
	tickInterval           = 50 * time.Millisecond
	callTimeout            = 30 * time.Second
	attemptTimeout         = 5 * time.Second
	minBackoff, maxBackoff = 10 * time.Millisecond, time.Second
	maxPendingCount        = 8192
	requestCostBytes       = requestBytes + 512
)

// Group is a set of like clients with one credential. Each has one connection, and sends a batch in every tick.
type Group struct {
	CredentialID uint64
	ClientCount  int
	// HasOneGateway connects all clients to one gateway, and those of the next such group to another.
	HasOneGateway bool
	// Rate is the new calls a second of all clients together. They are actions and reads in equal parts.
	Rate float64
	// Class is that of all calls. The zero value is routing.ClassSession.
	Class routing.Class
	// Keys lists the keys from which each call draws its own. If it is empty, a call draws any key.
	Keys []uint64
	// Timeout is that of each call. The default is 30 s.
	Timeout time.Duration
	// With MaxResponseBytes, all calls are reads that allow that size and get ResponseBytes.
	MaxResponseBytes, ResponseBytes int
	// BytesPerSecond is the bandwidth of each client's link in each direction, or 0 for no limit.
	BytesPerSecond float64
	// ExtraLatency adds to the cluster's base latency.
	ExtraLatency time.Duration

	// Results holds what has happened since a test last reset it.
	Results Results
	// PendingCount is the number of calls without a result.
	PendingCount int
}

// Results counts the events of a Group.
type Results struct {
	SentCount, StartedCount, RefusedCount, FailedCount int
	// ExpiredCount is the part of RefusedCount that had waited in the queue.
	ExpiredCount int
	// Latencies has an element for each call that succeeded.
	Latencies Latencies
	// OtherKeyLatencies has those of them whose key is not Cluster.HotKey.
	OtherKeyLatencies Latencies
	// FirstAttemptLatencies and QueueDelays have one for each that did so at its first attempt.
	FirstAttemptLatencies, QueueDelays Latencies
}

// AddGroup connects the clients of group, and returns group.
func (s *Simulation) AddGroup(group *Group) *Group {
	s.groupCount++
	for index := range group.ClientCount {
		if group.HasOneGateway {
			index = s.groupCount
		}
		node := s.gateways[index%gatewayCount]
		added := &client{simulation: s, group: group, waitingCalls: map[uint64]*call{}}
		added.stream = &stream{gateway: node, client: added, queuedCalls: map[uint64]*call{}}
		node.controller.InitializeConnection(&added.stream.connection, group.CredentialID, added.stream)
		added.retries = retry.MakeScheduler(retry.Options{
			Calls: added, MinBackoff: minBackoff, MaxBackoff: maxBackoff, MaxPendingCount: maxPendingCount,
			DrawDuration: func(limit time.Duration) time.Duration { return s.DrawDuration(0, limit-1) },
		})
		s.Schedule(s.DrawDuration(0, tickInterval), added.runTick)
	}
	return group
}

type call struct {
	admission.Request
	tag                              uint64
	responseBytes, attemptCount      int
	submitTime, deadline, queueDelay time.Duration
	backlog                          retry.BacklogState
	hasResult                        bool
}

// client uses a retry.Scheduler as the SDK does.
type client struct {
	simulation *Simulation
	group      *Group
	stream     *stream
	retries    retry.Scheduler
	lastTag    uint64
	// pendingCalls is in the order of the deadlines. It keeps a call with a result until that is the first.
	pendingCalls, sendQueue []*call
	waitingCalls            map[uint64]*call
}

func (c *client) runTick() {
	now, group := c.simulation.Now(), c.group
	for ; len(c.pendingCalls) > 0 && (c.pendingCalls[0].hasResult || c.pendingCalls[0].deadline <= now); c.pendingCalls = c.pendingCalls[1:] {
		if expired := c.pendingCalls[0]; !expired.hasResult {
			group.Results.FailedCount++
			c.completeCall(expired)
		}
	}
	for range int(group.Rate*tickInterval.Seconds()/float64(group.ClientCount) + c.simulation.Random().Float64()) {
		c.submitCall(now)
	}
	if c.retries.QueueDueRetries(now); len(c.sendQueue) > 0 {
		c.retries.QueueRetriesForBatch(now)
		c.sendBatch(now)
	}
	c.simulation.Schedule(tickInterval, c.runTick)
}

func (c *client) submitCall(now time.Duration) {
	group, random := c.group, c.simulation.Random()
	c.lastTag++
	added := &call{
		Request: admission.Request{
			Key: random.Uint64(), CostBytes: requestCostBytes, MaxResponseBytes: int32(group.MaxResponseBytes), Class: group.Class,
			IsAction: group.MaxResponseBytes == 0 && random.IntN(2) == 0,
		},
		tag: c.lastTag, responseBytes: cmp.Or(group.ResponseBytes, smallResponseBytes), submitTime: now, deadline: now + cmp.Or(group.Timeout, callTimeout),
	}
	if len(group.Keys) > 0 {
		added.Key = group.Keys[random.IntN(len(group.Keys))]
	}
	group.PendingCount++
	c.pendingCalls, c.sendQueue = append(c.pendingCalls, added), append(c.sendQueue, added)
}

func (c *client) sendBatch(now time.Duration) {
	batch := make([]attempt, len(c.sendQueue))
	for index, sent := range c.sendQueue {
		sent.attemptCount++
		batch[index] = attempt{sent, sent.Request}
		batch[index].request.Timeout, batch[index].request.IsDeferred = min(sent.deadline-now, attemptTimeout), sent.backlog.IsDeferred
	}
	c.group.Results.SentCount += len(batch)
	c.sendQueue = c.sendQueue[:0]
	c.simulation.Schedule(c.stream.uplink.addWork(now, float64(requestBytes*len(batch)), c.group.BytesPerSecond), func() { c.stream.receiveBatch(batch) })
}

func (c *client) receiveResponse(answered *call, code meridianv1.Code) {
	if answered.hasResult {
		return
	}
	now, results := c.simulation.Now(), &c.group.Results
	if code == meridianv1.Code_CODE_OK {
		results.Latencies = append(results.Latencies, now-answered.submitTime)
		if answered.Key != c.simulation.Cluster.HotKey {
			results.OtherKeyLatencies = append(results.OtherKeyLatencies, now-answered.submitTime)
		}
		if answered.attemptCount == 1 {
			results.FirstAttemptLatencies = append(results.FirstAttemptLatencies, now-answered.submitTime)
			results.QueueDelays = append(results.QueueDelays, answered.queueDelay)
		}
		c.retries.AddAnswer(c.getRetryGroup(answered), answered.attemptCount > 1)
		c.completeCall(answered)
		return
	}
	var retryAfter time.Duration
	switch code {
	case meridianv1.Code_CODE_OVERLOADED:
		retryAfter = refusalRetryDelay
		results.RefusedCount++
	case meridianv1.Code_CODE_NO_QUORUM:
		retryAfter = noQuorumRetryDelay
	default:
	}
	c.retries.EndAttempt(&answered.backlog)
	c.waitingCalls[answered.tag] = answered
	c.retries.ScheduleRetry(retry.Call{
		Tag: answered.tag, Group: c.getRetryGroup(answered), AttemptCount: answered.attemptCount, LastCode: code, IsSession: answered.Class == routing.ClassSession,
		SubmitTime: answered.submitTime, Deadline: answered.deadline, Backlog: &answered.backlog,
	}, now, retryAfter)
}

// getRetryGroup puts Cluster.HotKey in a part of a shard of its own.
func (c *client) getRetryGroup(grouped *call) uint8 {
	if grouped.Key == c.simulation.Cluster.HotKey {
		return 1
	}
	return 0
}

func (c *client) completeCall(ended *call) {
	ended.hasResult = true
	c.group.PendingCount--
	c.retries.EndAttempt(&ended.backlog)
	delete(c.waitingCalls, ended.tag)
}

// FindWaitingCall implements retry.CallTable.
func (c *client) FindWaitingCall(tag uint64, attemptCount int) *retry.BacklogState {
	if waiting := c.waitingCalls[tag]; waiting != nil && waiting.attemptCount == attemptCount {
		return &waiting.backlog
	}
	return nil
}

// QueueRetry implements retry.CallTable.
func (c *client) QueueRetry(tag uint64) {
	c.sendQueue = append(c.sendQueue, c.waitingCalls[tag])
	delete(c.waitingCalls, tag)
}
