package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// A call younger than minRetryAge has not been refused yet. A request ID older than maxRetryAge does not date its call.
	minRetryAge, maxRetryAge = 100 * time.Millisecond, 2 * time.Minute
	// agedShare is the part of a standing queue that goes to the oldest calls. The rest keeps the backlog of a flood from starving new calls.
	agedShare = 0.5
	// Calls that are admitted by age, or after a lookup, extend a standing queue to at most extendedLimitFactor times its limit.
	extendedLimitFactor = 2
)

// backlogOrder gives a part of a standing queue to the oldest of the calls that it would refuse (journal/design/saturated-leader.md).
//
// Refused calls wait in their clients. If each attempt had the same chance, new calls would take most of the capacity, and the
// refused ones would wait until the overload ends. The least age that is admitted rises with the part that old calls already get,
// so it settles where that part is about agedShare. The proposer's mutex protects a backlogOrder.
type backlogOrder struct {
	// share is the part of the recently admitted bytes that were admitted by age, and meanAge the mean age of those calls.
	share   float64
	meanAge time.Duration
}

// observeOrdinaryCall takes a call that was admitted without regard to its age. weight is its size over the limit of the queue.
func (o *backlogOrder) observeOrdinaryCall(weight float64) {
	const minShare = 0.01
	if o.share -= weight * o.share; o.share < minShare {
		o.share = 0
	}
}

// admitByAge reports whether a call of age may pass the limit of the queue. One whose age is unknown counts as average.
func (o *backlogOrder) admitByAge(age time.Duration, isAgeKnown bool, weight float64) bool {
	if !isAgeKnown && o.share > 0 {
		age = o.meanAge
	}
	if age < max(minRetryAge, time.Duration(float64(o.meanAge)*o.share/agedShare)) {
		return false
	}
	o.share += weight * (1 - o.share)
	// A few clients with slow clocks must not move the mean far.
	o.meanAge += time.Duration(weight * float64(min(age, 2*o.meanAge+minRetryAge)-o.meanAge))
	o.meanAge = max(o.meanAge, minRetryAge)
	return true
}

// getCallAge returns the time since the request ID of payload was made, by the clocks of its client and of this node.
func getCallAge(payload []byte, wallTime int64) (age time.Duration, isKnown bool) {
	requestID, hasID := command.PeekRequestID(payload)
	milliseconds, isTimeOrdered := history.GetRequestTime(requestID[:])
	ageMs := wallTime/int64(time.Millisecond) - milliseconds
	if !hasID || !isTimeOrdered || ageMs < -minRetryAge.Milliseconds() || ageMs > maxRetryAge.Milliseconds() {
		return 0, false
	}
	return time.Duration(ageMs) * time.Millisecond, true
}

// admitInOrder is admitToBacklog, except that a standing queue also admits the oldest calls.
func (p *proposer) admitInOrder(call *routing.Call, now time.Duration) bool {
	order, isAdmitted := &p.orders[call.Class], p.admitToBacklog(call, now)
	if isAdmitted && order.share == 0 {
		return true
	}
	weight := min(float64(len(call.Payload))/float64(p.sizer.getMaxBacklogBytes(call.Class)), 1)
	if isAdmitted {
		order.observeOrdinaryCall(weight)
		return true
	}
	age, isAgeKnown := getCallAge(call.Payload, p.server.options.Runtime.WallTime())
	return p.isWithinExtendedLimit(call.Class) && order.admitByAge(age, isAgeKnown, weight)
}

// passesBacklog reports whether the queue of its class lets call in. A call that needs a requestLookup is judged before that, because
// a backlog would otherwise repeat the search at each attempt. The search takes time, so a looser limit applies after it.
func (p *proposer) passesBacklog(call *routing.Call, isUnlogged, hasBeenLookedUp bool, now time.Duration) bool {
	if lookup, isLookup := call.Sink.(*requestLookup); isLookup {
		return lookup.barrier != command.BarrierNone || p.admitInOrder(&lookup.call, now)
	} else if hasBeenLookedUp {
		return p.admitToBacklog(call, now) || p.isWithinExtendedLimit(call.Class)
	}
	return isUnlogged || p.admitInOrder(call, now)
}

func (p *proposer) isWithinExtendedLimit(class routing.Class) bool {
	return p.usage.queuedBytes[class].GetTotalAmount() <= extendedLimitFactor*p.sizer.getMaxBacklogBytes(class)
}
