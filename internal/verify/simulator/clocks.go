package simulator

import (
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	clockOperatorInterval     = 2 * time.Second
	maxJumpOffset             = 2 * time.Hour
	maxWrongOffset            = 20 * 365 * 24 * time.Hour
	commonJumpProbability     = 0.2
	undecidedStartProbability = 0.15
	// undecidedStartDelay covers the restarts, clusterclock.StartDelay and the elections.
	undecidedStartDelay = 6 * time.Second
	undecidedProbeCount = 10
	// majorityWrongProbability is the chance that wrongClock may hit a node although a minority is wrong already.
	majorityWrongProbability = 0.05
	// maxReadingDelay bounds how much the delays of frames widen an uncertain time. No fault delays a frame for longer.
	maxReadingDelay = faultPhaseDuration + faultAftermath
)

// timeObserver holds what the checks of the logged times need.
type timeObserver struct {
	// exactProcesses has the processes that have logged an exact time.
	exactProcesses map[*environment.Process]bool
	// outageEndTime is when the faults no longer keep a starting process from an exact time. It is 0 before they begin.
	outageEndTime time.Duration
	// maxTimestampLag is the most by which the lower bound of an uncertain time was behind the true time.
	// checkUncertainTime limits it.
	maxTimestampLag time.Duration
}

// wrongClock can also precede the first start of the cluster.
var wrongClock = fault{"wrong-clock", (*faultInjector).setWrongClock}

func (n *node) setClockOffset(offset time.Duration) {
	n.JumpClock(offset - n.ClockOffset())
	n.minClockOffset, n.maxClockOffset = min(n.minClockOffset, offset), max(n.maxClockOffset, offset)
}

// jumpClock steps the clock of n, or sometimes all clocks, as their common time source would.
func (f *faultInjector) jumpClock(n *node) {
	limit, nodes := drawElement(f.random, 50*time.Millisecond, 5*time.Second, maxJumpOffset), []*node{n}
	if f.DrawChance(commonJumpProbability) {
		nodes = f.nodes
	}
	step := f.DrawDuration(-limit, limit)
	for _, stepped := range nodes {
		stepped.setClockOffset(stepped.ClockOffset() + step)
	}
}

// setWrongClock sets a clock years ahead or behind, for a moment or for the rest of the run.
func (f *faultInjector) setWrongClock(n *node) {
	if !slices.Contains(f.wrongClockNodes, n) {
		if len(f.wrongClockNodes) < f.replicaCount/2 || f.DrawChance(majorityWrongProbability) {
			f.wrongClockNodes = append(f.wrongClockNodes, n)
		} else {
			n = drawElement(f.random, f.wrongClockNodes...)
		}
	}
	n.setClockOffset(f.DrawDuration(-maxWrongOffset, maxWrongOffset))
	f.logger.Warn("set clock", "node", n.ID(), "offset", n.ClockOffset())
	if f.DrawChance(0.5) {
		f.Schedule(f.drawFaultDuration(), func() { n.setClockOffset(0) })
	}
}

// getPermittedOffsets bounds the distance of the cluster's time from the true time: clusterclock.MaxError around
// all that the clocks have shown, without the worst minority of the smallest possible cluster.
func (s *simulation) getPermittedOffsets() (minOffset, maxOffset time.Duration) {
	var minOffsets, maxOffsets []time.Duration
	for _, n := range s.nodes {
		minOffsets, maxOffsets = append(minOffsets, n.minClockOffset), append(maxOffsets, n.maxClockOffset)
	}
	slices.Sort(minOffsets)
	slices.Sort(maxOffsets)
	minorityCount := s.replicaCount / 2
	return minOffsets[minorityCount] - clusterclock.MaxError, maxOffsets[len(maxOffsets)-1-minorityCount] + clusterclock.MaxError
}

// getExtremeOffsets returns the lowest and the highest offset that any clock has had.
func (s *simulation) getExtremeOffsets() (minOffset, maxOffset time.Duration) {
	for _, n := range s.nodes {
		minOffset, maxOffset = min(minOffset, n.minClockOffset), max(maxOffset, n.maxClockOffset)
	}
	return minOffset, maxOffset
}

// checkProposal checks the bounds of the time that a shard's leader logs. They must contain
// the true time, unless the clocks that agreed were wrong.
func (l *ledgerSystem) checkProposal(process *environment.Process, group replica.GroupID, data []byte) {
	if group == replica.TopologyGroupID {
		return
	}
	earliestTime, latestTime := shardserver.PeekTimeBounds(data)
	lowOffset, highOffset := time.Duration(earliestTime-l.WallTime()), time.Duration(latestTime-l.WallTime())
	if earliestTime == latestTime {
		l.times.exactProcesses[process] = true
	} else {
		l.checkUncertainTime(process, group, lowOffset, highOffset)
	}
	if lowOffset <= clusterclock.MaxError && highOffset >= -clusterclock.MaxError {
		return
	}
	if minOffset, maxOffset := l.getPermittedOffsets(); highOffset < minOffset || lowOffset > maxOffset {
		l.fail("shard %d logs a wall time that is %v to %v from the true time, expected %v to %v", group, lowOffset, highOffset, minOffset, maxOffset)
	}
}

// checkUncertainTime checks that the faults justify the interval from lowOffset to highOffset. Each bound must come from a reading
// of some clock, except that a dispute may have no upper bound. With correct clocks, only a process that starts in an outage is uncertain.
func (l *ledgerSystem) checkUncertainTime(process *environment.Process, group replica.GroupID, lowOffset, highOffset time.Duration) {
	l.counts["entry with an uncertain time"]++
	minOffset, maxOffset := l.getExtremeOffsets()
	hasClockFault := minOffset != maxOffset
	minOffset, maxOffset = minOffset-clusterclock.MaxError-maxReadingDelay, maxOffset+clusterclock.MaxError+maxReadingDelay
	isOpenDispute := hasClockFault && highOffset == time.Duration(math.MaxInt64-l.WallTime())
	switch {
	case lowOffset > highOffset || lowOffset < minOffset || highOffset > maxOffset && !isOpenDispute:
		l.fail("shard %d logs an interval beyond all clocks: %v to %v from the true time, expected within %v to %v", group, lowOffset, highOffset, minOffset, maxOffset)
	case !hasClockFault && (l.times.exactProcesses[process] || l.Now() > l.times.outageEndTime):
		l.fail("shard %d logs an uncertain time without a clock fault or a start in an outage: %v to %v from the true time", group, lowOffset, highOffset)
	default:
		l.times.maxTimestampLag = max(l.times.maxTimestampLag, -lowOffset)
	}
}

// getTimestampOffsets is getPermittedOffsets for timestamps, which follow the lower bound of an uncertain time.
func (l *ledgerSystem) getTimestampOffsets() (minOffset, maxOffset time.Duration) {
	minOffset, maxOffset = l.getPermittedOffsets()
	return min(minOffset, -l.times.maxTimestampLag-clusterclock.MaxError), maxOffset
}

// checkTimestamps checks that no response has a timestamp in the future, and no record one outside the run.
func (l *ledgerSystem) checkTimestamps() {
	minOffset, maxOffset := l.getTimestampOffsets()
	for _, event := range l.clients.Events() {
		if timestamp := event.Response.GetTimestamp(); timestamp > event.Time+int64(maxOffset) {
			l.fail("call %d has a timestamp %v after the true time, expected at most %v", event.CallId, time.Duration(timestamp-event.Time), maxOffset)
		}
	}
	l.checkExpireTimes()
	for _, record := range l.feed.records {
		if offset := time.Duration(record.Timestamp - l.WallTime()); offset < minOffset-l.Now() || offset > maxOffset {
			l.fail("transaction %d has a timestamp %v from the end of the run, expected %v to %v", record.TransactionId, offset, minOffset-l.Now(), maxOffset)
		}
	}
}

// scheduleClockOperator acts as an operator who looks at each node in turn, and accepts a pending step of the clocks.
// If the time stays uncertain because absent nodes leave no majority of correct clocks, the operator corrects the clocks.
func (l *ledgerSystem) scheduleClockOperator() {
	l.Schedule(clockOperatorInterval, func() {
		if n := l.nodes[int(l.Now()/clockOperatorInterval)%len(l.nodes)]; n.shutDown != nil {
			clock := l.gateways[n.ID()].core.Clock()
			l.gateways[n.ID()].queue.Post(func() {
				if step := clock.GetStatus().PendingStep; step != 0 && clock.AcceptStep(step) == nil {
					l.counts["accepted clock step"]++
				}
				if l.Now() > l.times.outageEndTime && clock.GetStatus().Uncertainty > 0 && l.isMedianUndetermined() {
					l.correctClocks()
				}
			})
		}
		l.scheduleClockOperator()
	})
}

// isMedianUndetermined reports whether the topology has a node that never started, because its join got no reply, and the
// correct clocks are no majority of all nodes.
func (l *ledgerSystem) isMedianUndetermined() bool {
	var memberCount, startedCount, correctCount int
	for _, record := range l.getTopology().Nodes {
		if record.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			memberCount++
		}
	}
	for _, n := range l.nodes {
		if l.isMember(n) {
			if startedCount++; n.ClockOffset() == 0 {
				correctCount++
			}
		}
	}
	return startedCount < memberCount && correctCount <= memberCount/2
}

func (l *ledgerSystem) correctClocks() {
	l.logger.Warn("correct the clocks")
	l.counts["operator corrects the clocks"]++
	for _, n := range l.nodes {
		n.setClockOffset(0)
	}
}

// checkExpireTimes checks that no read shows an order that had expired, in true time, when the read was sent.
func (l *ledgerSystem) checkExpireTimes() {
	minOffset, _ := l.getPermittedOffsets()
	sendTimes := map[uint64]int64{}
	for _, event := range l.clients.Events() {
		if event.Request != nil {
			sendTimes[event.CallId] = event.Time
		}
		for _, order := range event.Response.GetRead().GetBook().GetOrders() {
			if age := time.Duration(sendTimes[event.CallId] - order.ExpireTime); order.ExpireTime != 0 && age > -minOffset {
				l.fail("call %d shows order %d, which had expired %v earlier in true time", event.CallId, order.Id, age)
			}
		}
	}
}

// runUndecidedStart restarts all nodes, of which one is cut off and a minority has a wrong clock. In a small cluster
// the others then cannot determine the time. Actions without a deadline must commit all the same.
func (l *ledgerSystem) runUndecidedStart() {
	if l.RunUntil(l.hasFailed, faultAftermath) || !l.waitUntil("the cluster is healthy before an undecided start", l.isHealthy) {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !l.isMember(n) })
	l.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	l.logger.Warn("inject an undecided start", "cut_node", nodes[0].ID())
	l.counts["undecided start"]++
	for _, n := range l.nodes {
		n.Kill()
	}
	offset := drawElement(l.random, -maxJumpOffset, maxJumpOffset)
	for _, n := range nodes[1:][:l.replicaCount/2] {
		n.setClockOffset(offset)
	}
	l.Partition(nodes[0].ID())
	l.RunUntil(l.hasFailed, undecidedStartDelay)
	for probeCount := 0; probeCount < undecidedProbeCount && !l.RunUntil(l.hasFailed, probeInterval); probeCount++ {
		l.startProbe(drawElement(l.random, nodes[1:]...), "undecided start")
	}
	l.RunUntil(l.hasFailed, maxCutWait)
	l.Heal()
	l.waitUntil("the cluster is healthy after an undecided start", l.isHealthy)
}
