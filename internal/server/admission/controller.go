// Package admission decides whether a node starts, queues or refuses each request of its clients.
//
// One limit bounds the cost of the requests in flight, and follows their queueing delay (limit.go). The excess waits in
// one queue (queue.go). Memory has fixed budgets (usage.go). All three are shared by one rule: the more a request's
// credential, connection and key already hold, the earlier it is held back. Half of the limit goes to the oldest
// requests instead (age.go). journal/design/admission.md has the reasons.
//
// The package starts no goroutine and reads only the injected clock, so it runs in the simulator.
package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// Options configures a Controller.
type Options struct {
	// GetTime returns a monotonic time.
	GetTime func() time.Duration
	// ProcessorCount scales the minimum of the limit.
	ProcessorCount int
	// Budgets bounds memory. The zero value means DefaultBudgets.
	Budgets Budgets
	// Seed keeps callers from predicting which keys share a counter.
	Seed uint64
	// RecoveryTime is how long after NewController deferred requests share the limit of ordinary ones. After an outage of all
	// nodes, the replay of their logs leaves no spare capacity, and the oldest calls would wait until it had ended.
	RecoveryTime time.Duration
}

// NodeRecoveryTime is the Options.RecoveryTime of a node.
const NodeRecoveryTime = time.Minute

// Controller is the admission state of one node. It is safe for concurrent use.
type Controller struct {
	options Options
	limiter limiter
	usage   usage
	// excessResponseBytes is the sum of computeResponseExcess over the credentials.
	excessResponseBytes atomic.Int64
	hasResponseShortage atomic.Bool
	// credentials maps a credential's ID to its *credential.
	credentials sync.Map
	queue       queue
	keys        keyUsage
}

// NewController returns a Controller with nothing in flight.
func NewController(options Options) *Controller {
	options.Budgets = cmp.Or(options.Budgets, DefaultBudgets)
	c := &Controller{options: options}
	c.limiter.initialize(options.ProcessorCount, options.GetTime())
	c.queue.lanesByID, c.queue.deferredShare.recoveryEndTime = map[laneID]*lane{}, options.GetTime()+options.RecoveryTime
	return c
}

// UpdateLimit adapts the limit if that is due. Call it before each batch of requests.
func (c *Controller) UpdateLimit(now time.Duration) {
	if now >= time.Duration(c.limiter.windowEndTime.Load()) {
		c.limiter.closeWindow(now, c.usage[PoolInteractive].Load())
	}
}

// Stats is a reading of a Controller.
type Stats struct {
	// UsedBytes is the used part of each budget.
	UsedBytes [PoolCount]int64
	// LimitBytes is the limit on UsedBytes[PoolInteractive].
	LimitBytes int64
	// BaseLatency is the measured latency of a request that meets no queue.
	BaseLatency time.Duration
}

// GetStats returns the current state.
func (c *Controller) GetStats() Stats {
	stats := Stats{LimitBytes: c.limiter.getLimit(priorityOrdinary), BaseLatency: time.Duration(c.limiter.baseLatency.Load())}
	for pool := range PoolCount {
		stats.UsedBytes[pool] = c.usage[pool].Load()
	}
	return stats
}

// Request describes a request to a Controller.
type Request struct {
	// Tag is for the caller, which can then answer a queued request without reading it.
	Tag uint64
	// Key identifies the book or the account for which requests contend, or is 0.
	Key uint64
	// Timeout is the caller's timeout.
	Timeout time.Duration
	// CostBytes is the encoded size plus an estimate of the memory that tracks the request.
	CostBytes int32
	// MaxResponseBytes is the size of the largest response that the request allows, or 0 if that is small.
	MaxResponseBytes int32
	ResponseKind     ResponseKind
	Class            routing.Class
	IsAction         bool
	// IsDeferred marks the backlog of an outage, which gets only spare capacity.
	IsDeferred bool
}

// getPool returns the pool of the request's cost. Deferred requests of every class are under the limit.
func (r *Request) getPool() Pool {
	if r.IsDeferred && r.Class != routing.ClassSession {
		return PoolInteractive
	}
	return Pool(r.Class)
}

// Ticket records the charges of a started request.
type Ticket struct {
	costBytes, reservedBytes, maxResponseBytes int32
	// keyHash is 0 unless the cost was added to keyUsage.
	keyHash      uint32
	pool         Pool
	responseKind ResponseKind
	// isMeasured is set if the latency says something about the cluster's queues.
	isMeasured, isAction bool
	// isInAgeShare is set if the cost was added to credential.ageShareBytes.
	isInAgeShare bool
}

// Decision is what happens to a request.
type Decision uint8

// The decisions.
const (
	// DecisionStart comes with a Ticket, which must be passed to Connection.FinishRequest.
	DecisionStart Decision = iota
	// DecisionQueue means that Controller.TakeDueRequests will return the request.
	DecisionQueue
	// DecisionRefuseBudget refuses a request whose class has no memory left for it.
	DecisionRefuseBudget
	// DecisionRefuseQueue refuses a request for which the queue has no memory left, or that would expire in it.
	DecisionRefuseQueue
)
