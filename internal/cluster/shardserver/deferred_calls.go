package shardserver

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// A credential with at most maxLightCallCount unanswered actions on a shard is not the cause of a memoryPressure.
	maxLightCallCount = 4
	// Under any pressure but pressureFull, a lane releases one batch every maxDeferralTime.
	maxDeferralTime = time.Second
	// A batch fills its class's share of an entry, and has at least 1/minBatchDivisor of it.
	minBatchDivisor = 4
)

// The lanes of deferredCalls.
const (
	// wideLane has the interactive calls that are wide, playerLane the other transactions with a session that name an account
	// without a lease, and interactiveLane the other actions without a session.
	wideLane = iota
	playerLane
	interactiveLane
	bulkLane
	laneCount
)

var (
	laneClasses   = [laneCount]routing.Class{routing.ClassInteractive, routing.ClassInteractive, routing.ClassInteractive, routing.ClassBulk}
	lanePressures = [laneCount]memoryPressure{pressureCold, pressureFull, pressureCold, pressureBulk}
)

// deferredCalls holds admitted calls ahead of the proposer's queues, so that the work that loads or pins offline state is slowed at
// its source while online players pass. A call waits for a memoryPressure to end, or for the accountWindows. The proposer's mutex
// protects all fields but pressure.
type deferredCalls struct {
	// pressure is a memoryPressure, which the apply queue sets.
	pressure atomic.Int32
	lanes    [laneCount]deferralLane
	// appliedPressure is the pressure when the queues were last searched for calls to defer.
	appliedPressure memoryPressure
	windows         accountWindows
}

type deferralLane struct {
	calls     []routing.Call
	sizeBytes int
	// releaseTime is when the lane last released a batch or was empty.
	releaseTime time.Duration
}

func (d *deferredCalls) getPressure() memoryPressure { return memoryPressure(d.pressure.Load()) }

// getCredentialLoad returns the unanswered work of the credential of call, which includes call.
func (p *proposer) getCredentialLoad(call *routing.Call) int {
	if isWideCall(call) {
		return p.deferred.windows.wideLegs.GetCredentialAmount(call.Caller.GetCredentialOwner())
	}
	return p.usage.slots[call.Class][call.SlotPool].GetCredentialAmount(call.Caller.GetCredentialOwner())
}

// selectLane returns the lane in which call may have to wait, or laneCount.
func (p *proposer) selectLane(call *routing.Call, header command.Header) int {
	switch {
	case isWideCall(call) && p.getCredentialLoad(call) > int(call.WindowLegCount):
		return wideLane
	case header.SessionLocation != 0:
		if call.WindowLegCount != 0 && !isWideCall(call) && p.getCredentialLoad(call) > maxLightCallCount {
			return playerLane
		}
	case call.Class == routing.ClassBulk:
		return bulkLane
	case isWideCall(call):
		// The only wide call of a credential does not wait for the window.
		if header.Type.IsAction() && p.deferred.getPressure() >= pressureCold {
			return wideLane
		}
	case call.Class == routing.ClassInteractive && header.Type.IsAction() && p.getCredentialLoad(call) > maxLightCallCount:
		return interactiveLane
	}
	return laneCount
}

// deferCall adds an admitted call to a lane if it must wait, and reports whether it did. The call then counts as queued.
func (p *proposer) deferCall(call *routing.Call, header command.Header, now time.Duration) bool {
	d := &p.deferred
	d.windows.addCall(call, header)
	index := p.selectLane(call, header)
	if index == laneCount || len(d.lanes[index].calls) == 0 && d.getPressure() < lanePressures[index] && d.windows.admitsCall(call) {
		d.windows.startCall(call)
		return false
	}
	// A credential with little work passes those with more.
	position, load := len(d.lanes[index].calls), p.getCredentialLoad(call)
	for position > 0 && p.getCredentialLoad(&d.lanes[index].calls[position-1]) > load {
		position--
	}
	d.insertCalls(index, position, now, *call)
	p.usage.addQueuedBytes(call, len(call.Payload))
	return true
}

func (d *deferredCalls) insertCalls(index, position int, now time.Duration, calls ...routing.Call) {
	lane := &d.lanes[index]
	if len(lane.calls) == 0 {
		lane.releaseTime = now
	}
	lane.calls = slices.Insert(lane.calls, position, calls...)
	for callIndex := range calls {
		lane.sizeBytes += len(calls[callIndex].Payload)
	}
}

// withdrawQueuedCalls moves the calls that a new pressure defers from the queue of class back to their lanes.
func (p *proposer) withdrawQueuedCalls(class routing.Class, pressure memoryPressure, now time.Duration) {
	var withdrawn [laneCount][]routing.Call
	p.queued[class] = slices.DeleteFunc(p.queued[class], func(call routing.Call) bool {
		index := p.selectLane(&call, command.PeekHeader(call.Payload))
		if index == laneCount || pressure < lanePressures[index] {
			return false
		}
		p.deferred.windows.stopCall(&call)
		withdrawn[index] = append(withdrawn[index], call)
		return true
	})
	for index, calls := range withdrawn {
		p.deferred.insertCalls(index, 0, now, calls...)
	}
}

func (p *proposer) canReleaseLane(index int) bool {
	d := &p.deferred
	if len(d.lanes[index].calls) == 0 || !d.windows.admitsCall(&d.lanes[index].calls[0]) {
		return false
	}
	pressure := d.getPressure()
	return pressure < lanePressures[index] ||
		pressure < pressureFull && p.server.options.Runtime.MonotonicTime()-d.lanes[index].releaseTime >= maxDeferralTime
}

// canReleaseCalls reports whether updateDeferredCalls would add to an empty queue.
func (p *proposer) canReleaseCalls() bool {
	for index, class := range laneClasses {
		if p.canReleaseLane(index) && len(p.queued[class]) == 0 {
			return true
		}
	}
	return false
}

// updateDeferredCalls moves calls between the queues and the lanes. It precedes each entry.
func (p *proposer) updateDeferredCalls() {
	d, pressure := &p.deferred, p.deferred.getPressure()
	if pressure > d.appliedPressure {
		now := p.server.options.Runtime.MonotonicTime()
		p.withdrawQueuedCalls(routing.ClassInteractive, pressure, now)
		p.withdrawQueuedCalls(routing.ClassBulk, pressure, now)
	}
	d.appliedPressure = pressure
	for index := range d.lanes {
		if p.canReleaseLane(index) {
			p.releaseBatch(index)
		}
	}
}

// releaseBatch queues the first calls of a lane. The rest stay there, so that later calls of players pass them.
func (p *proposer) releaseBatch(index int) {
	d, class := &p.deferred, laneClasses[index]
	lane, shareBytes := &d.lanes[index], p.sizer.getShareBytes(class)
	batchBytes := shareBytes - p.usage.queuedBytes[class].GetTotalAmount()
	for other := range d.lanes {
		if laneClasses[other] == class {
			batchBytes += d.lanes[other].sizeBytes
		}
	}
	count, finalBytes := 0, lane.sizeBytes-max(batchBytes, shareBytes/minBatchDivisor)
	for ; count < len(lane.calls) && lane.sizeBytes > finalBytes && d.windows.admitsCall(&lane.calls[count]); count++ {
		lane.sizeBytes -= len(lane.calls[count].Payload)
		d.windows.startCall(&lane.calls[count])
	}
	p.queued[class] = append(p.queued[class], lane.calls[:count]...)
	lane.calls, lane.releaseTime = slices.Delete(lane.calls, 0, count), p.server.options.Runtime.MonotonicTime()
}

// takeCalls empties the lanes at the end of a period of leadership.
func (d *deferredCalls) takeCalls() (calls []routing.Call) {
	for index := range d.lanes {
		calls = append(calls, d.lanes[index].calls...)
	}
	d.lanes = [laneCount]deferralLane{}
	return calls
}
