package replica

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

// After an outage of all nodes, a group serves once one of its replicas has replayed the entries since its checkpoint. The
// replicas therefore save in turn, at equal distances within a period, so that the newest checkpoint of three is at most a
// third of a period old. They exchange no message for that: each derives the times from the system clock, the group's ID and
// its own position among the members. A wrong clock only changes the distances. See journal/design/restart-replay.md.
const (
	// goldenRatioFraction is 2^64 divided by the golden ratio. Its multiples space the phases of consecutive groups evenly.
	goldenRatioFraction = 0x9e3779b97f4a7c15
	// A scheduled time within period/minGapDivisor of the previous checkpoint is skipped.
	minGapDivisor = 4
	// A scheduled checkpoint waits at most period/maxDelayDivisor for its distance from the node's previous one.
	maxDelayDivisor = 6
	// maxPeriodHalvingCount bounds the halvings of Tuning.CheckpointInterval.
	maxPeriodHalvingCount = 6
)

// getCheckpointPeriod returns Tuning.CheckpointInterval, halved until the entries of a period, at their rate since the last
// checkpoint, are within a limit. Replicas that measure slightly different rates thus get equal periods.
//
// A checkpoint rewrites the rows of all active players, so its cost hardly depends on the period. The first halving is
// thus the cheapest, and saves the most replay, so its limit is half that of the others.
func (g *group) getCheckpointPeriod() time.Duration {
	tuning, age := &g.host.tuning, g.host.now-g.checkpoints.lastTime
	period, maxBytes := tuning.CheckpointInterval, tuning.CheckpointLogBytes*5/4
	exceedsLimit := func(limitBytes int64) bool {
		return float64(g.checkpoints.dispatchedBytes)*float64(period) > float64(limitBytes)*float64(age)
	}
	for count, limitBytes := 0, maxBytes/2; count < maxPeriodHalvingCount && exceedsLimit(limitBytes); count, limitBytes = count+1, maxBytes {
		period /= 2
	}
	return max(period, 1)
}

// getScheduledCheckpointTime returns the replica's first turn after its last checkpoint. wallTime corresponds to Host.now.
func (g *group) getScheduledCheckpointTime(period time.Duration, wallTime int64) time.Duration {
	position := max(0, slices.IndexFunc(g.members, func(m *member) bool { return m.id == g.replica }))
	phase, _ := bits.Mul64(uint64(g.id)*goldenRatioFraction+math.MaxUint64/uint64(max(1, len(g.members)))*uint64(position), uint64(period))
	earliestTime := g.checkpoints.lastTime + period/minGapDivisor
	earliestWallTime := time.Duration(wallTime) + earliestTime - g.host.now
	return earliestTime + ((time.Duration(phase)-earliestWallTime)%period+period)%period
}

// scheduleCheckpoints starts the checkpoints that are due, oldest first, a few at a time. A group that
// keeps the log at half its maximum size is due too, however idle it is. A checkpoint that is due only by the schedule
// waits until three quarters of the mean spacing have passed since the node's last one.
func (h *Host) scheduleCheckpoints() {
	var due []*group
	var earliest *group
	var lastStartTime, earliestTime, spacing time.Duration
	busyCount, stats, wallTime := 0, h.log.Stats(), h.runtime.WallTime()
	pinningSegment := stats.LastSegment - min(stats.LastSegment, uint64(h.tuning.MaxLogBytes/2/h.tuning.SegmentBytes))
	for _, g := range h.groups {
		g.startRequestedCheckpoint()
		if lastStartTime = max(lastStartTime, g.checkpoints.lastTime); g.checkpoints.isBusy {
			busyCount++
		}
		pinsLog := g.getSegmentAfter(g.checkpointIndex) < pinningSegment
		if pinsLog && g.phase == phaseFailed {
			g.releaseSkippedEntries()
		}
		// A checkpoint posts all held entries, and would be saved only after them.
		if !g.canStartCheckpoint() || g.dispatched.index <= max(g.checkpointIndex, g.initial.index) || g.applier.hasInitialBacklog && !pinsLog {
			continue
		}
		period := g.getCheckpointPeriod()
		scheduledTime := g.getScheduledCheckpointTime(period, wallTime)
		if pinsLog || g.needsCatchUpCheckpoint() || g.checkpoints.dispatchedBytes >= h.tuning.CheckpointLogBytes*3/2 || h.now >= scheduledTime+period/maxDelayDivisor {
			due = append(due, g)
		} else if h.now >= scheduledTime && (earliest == nil || scheduledTime < earliestTime) {
			earliest, earliestTime, spacing = g, scheduledTime, period*3/4/time.Duration(len(h.groups))
		}
	}
	if earliest != nil && len(due) == 0 && h.now-lastStartTime >= spacing {
		due = append(due, earliest)
	}
	slices.SortStableFunc(due, func(first, second *group) int {
		return cmp.Compare(first.checkpoints.lastTime, second.checkpoints.lastTime)
	})
	startCount := max(2, len(h.groups)/4) - busyCount
	for _, g := range due[:max(0, min(startCount, len(due)))] {
		g.saveCheckpoint(g.finishMachineWork)
	}
}
