package overload

import (
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// ShardCount is the number of shards. A request belongs to the shard of its key modulo ShardCount.
const ShardCount = 12

const (
	// responseBytesPerRequest is the size of a response that takes as much of the capacity as a request does.
	responseBytesPerRequest = 16 << 10
	// The base latency varies by a log-normal factor with this deviation, which makes its p99 twice its median.
	latencyDeviation = 0.3
)

// Fault is the state of a shard.
type Fault uint8

// The faults.
const (
	FaultNone Fault = iota
	// FaultStall answers nothing, so that calls wait for their deadline.
	FaultStall
	// FaultSlow answers after a second.
	FaultSlow
	// FaultNoQuorum refuses calls at once.
	FaultNoQuorum
)

// Cluster models all shards as one processor with an unbounded queue, behind a network.
type Cluster struct {
	// Capacity is in requests a second. Work for a caller that has given up uses it too.
	Capacity    float64
	BaseLatency time.Duration
	Faults      [ShardCount]Fault
	// AreReadsFree exempts reads from Capacity, as when the log's disk is the bottleneck.
	AreReadsFree bool
	// HotKey, if set, is served apart from the rest at HotKeyCapacity requests a second.
	HotKey         uint64
	HotKeyCapacity float64
	// QueueDelays holds the time for which each request waited for the processor. A test may reset it.
	QueueDelays Latencies

	environment             *environment.Environment
	processor, hotKeyServer server
}

// Pause keeps the processor from serving anything for duration.
func (c *Cluster) Pause(duration time.Duration) {
	c.processor.addWork(c.environment.Now(), duration.Seconds(), 1)
}

// serveCall calls reply once, no later than deadline.
func (c *Cluster) serveCall(served *call, extraLatency, deadline time.Duration, reply func(meridianv1.Code)) {
	now, code := c.environment.Now(), meridianv1.Code_CODE_OK
	delay := extraLatency + time.Duration(float64(c.BaseLatency)*math.Exp(latencyDeviation*c.environment.Random().NormFloat64()))
	switch fault := c.Faults[served.Key%ShardCount]; {
	case served.Class == routing.ClassSession:
	case fault == FaultStall:
		delay = deadline - now + 1
	case fault == FaultSlow:
		delay += time.Second
	case fault == FaultNoQuorum:
		delay, code = 0, meridianv1.Code_CODE_NO_QUORUM
	case served.Key == c.HotKey:
		delay += c.hotKeyServer.addWork(now, 1, c.HotKeyCapacity)
	case served.IsAction || !c.AreReadsFree:
		queueDelay := c.processor.addWork(now, 1+float64(served.responseBytes/responseBytesPerRequest), c.Capacity)
		delay, c.QueueDelays = delay+queueDelay, append(c.QueueDelays, queueDelay)
	}
	if now+delay > deadline {
		delay, code = deadline-now, meridianv1.Code_CODE_DEADLINE_EXCEEDED
	}
	c.environment.Schedule(delay, func() { reply(code) })
}
