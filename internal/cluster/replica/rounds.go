package replica

import (
	"time"
)

// A round costs a write and a sync on each replica and four packets, however few calls it carries. The time between
// two rounds therefore follows what a call waits for anyway: the disk, or the network. See journal/rounds.md.
const (
	minRoundInterval   = 500 * time.Microsecond
	maxRoundInterval   = 5 * time.Millisecond
	maxNetworkInterval = 3 * time.Millisecond
	// idleWriteLatency is that of a node with CPU to spare, which it spends on closer rounds.
	idleWriteLatency = 500 * time.Microsecond
	// commitLatencyStepDivisor divides the estimate of the commit latency to give the step by which a sample moves it.
	commitLatencyStepDivisor = 32
)

// computeRoundInterval returns the time between two rounds.
func computeRoundInterval(writeLatency, commitLatency time.Duration) time.Duration {
	networkInterval := min(commitLatency*2/3, maxNetworkInterval)
	return min(max((writeLatency-idleWriteLatency)*3/2, networkInterval, minRoundInterval), maxRoundInterval)
}

// runRound has the machines submit their batches, and sends them all in one pass.
func (h *Host) runRound() {
	submitters := h.inbox.takeSubmitters(h.usedSubmitters)
	if len(submitters) > 0 {
		h.loop.PostAfter(computeRoundInterval(h.writes.averageLatency, h.commitLatency), h.inbox.runRound)
		for _, submit := range submitters {
			submit()
		}
		h.runPass()
	}
	h.usedSubmitters = resetSlice(submitters)
}

// startTimingCommit times the entry that was just proposed, unless an earlier one is being timed.
func (g *group) startTimingCommit() {
	if l := &g.leading; l.timedIndex == 0 {
		l.timedIndex, l.timedStart = g.lastEntry.index+1, g.host.now
	}
}

// finishTimingCommit is called after entries were dispatched. The estimate moves by a fixed ratio, so it approaches
// the median and ignores stalls.
func (g *group) finishTimingCommit() {
	l, h := &g.leading, g.host
	if l.timedIndex == 0 || g.dispatched.index < l.timedIndex {
		return
	}
	step := h.commitLatency / commitLatencyStepDivisor
	if h.now-l.timedStart < h.commitLatency {
		step = -step
	}
	l.timedIndex, h.commitLatency = 0, max(h.commitLatency+step, minRoundInterval)
}
