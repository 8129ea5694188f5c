package routing

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// route is the Router's state for one shard, and the Sink of the calls that it sends there.
type route struct {
	router *Router
	shard  command.ShardID
	server atomic.Pointer[Server]
	// target is the node that gets calls and packets: the leader, or 0 during a search.
	target atomic.Uint32
	// waitingTick is the tick of the first send that no frame from the leader has followed, or 0.
	waitingTick atomic.Int64
	// usedTick is the tick of the last use during a search.
	usedTick  atomic.Int64
	needsTick atomic.Bool
	// emptyPacketDueTime is the MonotonicTime from which the next empty packet is sent.
	emptyPacketDueTime atomic.Int64
	outbox             outbox

	mutex   sync.Mutex
	pending pendingTable
	// hasHeldCalls is set if any pending call may be held.
	hasHeldCalls bool
	closed       bool
	// isRetired is set once the shard was merged into another. The route then only waits for the replies to earlier calls.
	isRetired bool
	leaderSearch
}

// followUp is what a route has to do once it has released its mutex.
type followUp struct {
	// failed holds the calls to answer with each status.
	failed      [StatusDeadlineExceeded + 1][]Call
	resubmitted []Call
	probed      []platform.NodeID
}

func newRoute(router *Router, shard command.ShardID) *route {
	r := &route{router: router, shard: shard, pending: pendingTable{shard: shard}}
	r.searchTick = router.tick.Load()
	r.needsTick.Store(true)
	r.outbox.initialize(router, platform.ServiceCall, targetFrameBytes, r.holdDroppedCalls)
	return r
}

// update runs change under the mutex, and then does what it asked for.
func (r *route) update(change func(*followUp)) {
	var work followUp
	r.mutex.Lock()
	change(&work)
	r.mutex.Unlock()
	for status, calls := range work.failed {
		failCalls(calls, Status(status))
	}
	for _, node := range work.probed {
		r.router.sendProbe(r, node)
	}
	if len(work.resubmitted) > 0 {
		r.router.Submit(work.resubmitted)
	}
}

func failCalls(calls []Call, status Status) {
	for index := range calls {
		calls[index].Sink.DeliverReply(calls[index].Token, status, nil)
	}
}

func (r *route) getServer() Server {
	if server := r.server.Load(); server != nil {
		return *server
	}
	return nil
}

// recordUse arms the detection of a silent leader, or hastens a search.
func (r *route) recordUse(target platform.NodeID) {
	if target == 0 {
		r.usedTick.Store(r.router.tick.Load())
	} else if r.waitingTick.Load() == 0 {
		r.waitingTick.Store(r.router.tick.Load())
	}
	if !r.needsTick.Load() {
		r.needsTick.Store(true)
	}
}

// submit sends or holds calls, and overwrites the slice.
func (r *route) submit(calls []Call, now time.Duration, scratch *scratch) {
	r.mutex.Lock()
	target := platform.NodeID(r.target.Load())
	r.recordUse(target)
	admittedCount, refusal := r.admitCalls(calls, target)
	r.mutex.Unlock()
	failCalls(calls[admittedCount:], refusal)
	if calls = calls[:admittedCount]; target == 0 || len(calls) == 0 {
		return
	}
	if target != r.router.options.NodeID {
		r.sendCalls(target, calls, now, scratch)
	} else {
		r.submitLocally(calls)
	}
}

// admitCalls moves the calls that it stores to the front of calls, with this route as their Sink.
func (r *route) admitCalls(calls []Call, target platform.NodeID) (admittedCount int, refusal Status) {
	switch {
	case r.closed:
		return 0, StatusUnavailable
	case target == 0 && r.lacksQuorum():
		return 0, StatusNoQuorum
	}
	r.hasHeldCalls = r.hasHeldCalls || target == 0
	for index := range calls {
		if token := r.pending.add(&calls[index], target); token != 0 {
			calls[index].Sink, calls[index].Token = r, token
			if index != admittedCount {
				calls[index], calls[admittedCount] = calls[admittedCount], calls[index]
			}
			admittedCount++
		}
	}
	return admittedCount, StatusOverloaded
}

// submitLocally gives calls to this node's replica. It may be called on a nil route.
func (r *route) submitLocally(calls []Call) {
	if r != nil {
		if server := r.getServer(); server != nil {
			server.Submit(calls)
			return
		}
	}
	failCalls(calls, StatusNotLeader)
}

// DeliverReply implements Sink.
func (r *route) DeliverReply(token uint64, status Status, payload []byte) {
	if status == StatusNotLeader || status == StatusWrongShard {
		r.holdCall(token, status)
		return
	}
	for _, reply := range r.removeAnsweredCalls([]Reply{{Token: token}}) {
		reply.Sink.DeliverReply(reply.Token, status, payload)
	}
}

// holdCall keeps a refused call for another attempt: when a leader is found, or else at the next tick.
func (r *route) holdCall(token uint64, status Status) {
	r.update(func(work *followUp) {
		call := r.pending.find(token)
		if call == nil || call.node == 0 {
			return
		}
		refuser := call.node
		call.node, r.hasHeldCalls = 0, true
		switch target := platform.NodeID(r.target.Load()); {
		case status == StatusWrongShard:
			r.router.handleWrongShard(r.shard, call.Slot)
		case refuser == target:
			r.startSearch(work)
		case target != 0:
			work.resubmitted = append(work.resubmitted, call.Call)
			r.pending.remove(call)
		}
	})
}

// releaseHeldCalls submits the held calls again, by the current slot map.
func (r *route) releaseHeldCalls(work *followUp) {
	if r.hasHeldCalls {
		r.hasHeldCalls = false
		work.resubmitted = r.pending.extract(work.resubmitted, func(call *pendingCall) bool { return call.node == 0 })
	}
}

func (r *route) failPendingCalls(work *followUp, status Status, matches func(*pendingCall) bool) {
	work.failed[status] = r.pending.extract(work.failed[status], matches)
}

func (r *route) close() {
	r.update(func(work *followUp) {
		r.closed = true
		r.failPendingCalls(work, StatusUnavailable, func(*pendingCall) bool { return true })
	})
}

func (r *route) runTick() {
	r.update(func(work *followUp) {
		// A concurrent recordUse either sets the flag after this, or has already set waitingTick.
		r.needsTick.Store(false)
		now := r.router.options.Runtime.MonotonicTime()
		r.failPendingCalls(work, StatusDeadlineExceeded, func(call *pendingCall) bool { return call.Deadline <= now })
		r.failAbandonedCalls(work)
		if r.isRetired {
			r.releaseHeldCalls(work)
			if r.pending.getCount() > 0 {
				r.needsTick.Store(true)
			}
			return
		}
		if r.target.Load() == 0 {
			r.continueSearch(work)
		} else {
			r.releaseHeldCalls(work)
			r.checkSilence(work)
		}
		if r.target.Load() == 0 || r.waitingTick.Load() != 0 || r.pending.getCount() > 0 {
			r.needsTick.Store(true)
		}
	})
}
