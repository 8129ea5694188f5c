package runner

import (
	"time"

	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// tally counts calls by their outcome, and holds their latencies.
type tally struct {
	Latency                                     histogram
	SucceededCount, RejectedCount, MatchedCount int64
	OverloadedCount                             int64
	// PunctualCount counts the calls that succeeded by the end of the run plus the latency limit.
	// Rates come from it, so that a backlog that drains later does not raise them.
	PunctualCount int64
}

func (t *tally) add(sample *bot.Sample, isPunctual bool) {
	switch sample.Outcome {
	case bot.Succeeded:
		t.SucceededCount++
		if isPunctual {
			t.PunctualCount++
		}
		if sample.Matched {
			t.MatchedCount++
		}
	case bot.Rejected:
		t.RejectedCount++
	default:
		if sample.IsOverloaded {
			t.OverloadedCount++
		}
		t.Latency.addInfinite()
		return
	}
	t.Latency.add(sample.Latency)
}

func (t *tally) merge(other *tally) {
	t.Latency.merge(&other.Latency)
	t.SucceededCount += other.SucceededCount
	t.RejectedCount += other.RejectedCount
	t.OverloadedCount += other.OverloadedCount
	t.MatchedCount += other.MatchedCount
	t.PunctualCount += other.PunctualCount
}

// summary is everything that the report needs from a set of bot processes. Summaries are merged
// over processes and over workers. Its slices grow on demand.
type summary struct {
	// Windows is indexed by the window of the intended time, and then by the kind.
	Windows [][]tally
	// Seconds holds actions by the second of their intended time, and CommitCounts by that of their reply.
	Seconds      []tally
	CommitCounts []int64
	// ReadSeconds holds reads by the second of their intended time.
	ReadSeconds []tally
	// Shards is in slot order.
	Shards []shardActivity
	// BackgroundSeconds is the part of Seconds that touches nothing hot and no shard without a leader.
	BackgroundSeconds []tally
	CrossShardCount   int64

	// UnknownCount counts the actions whose outcome could not be resolved after the run.
	UnknownCount int64
	Status       bot.Status
	BotCPUTime   time.Duration
	RecordBytes  int64
}

func (s *summary) findTally(window int, kind workload.Kind) *tally {
	s.Windows = extend(s.Windows, window+1)
	s.Windows[window] = extend(s.Windows[window], int(workload.KindCount))
	return &s.Windows[window][kind]
}

func mergeSlices[Element any](target *[]Element, source []Element, merge func(target, source *Element)) {
	*target = extend(*target, len(source))
	for index := range source {
		merge(&(*target)[index], &source[index])
	}
}

func (s *summary) merge(other *summary) {
	mergeSlices(&s.Windows, other.Windows, func(target, source *[]tally) { mergeSlices(target, *source, (*tally).merge) })
	mergeSlices(&s.Seconds, other.Seconds, (*tally).merge)
	mergeSlices(&s.ReadSeconds, other.ReadSeconds, (*tally).merge)
	mergeSlices(&s.CommitCounts, other.CommitCounts, func(target, source *int64) { *target += *source })
	mergeSlices(&s.Shards, other.Shards, func(target, source *shardActivity) {
		target.Waiting.merge(source.Waiting)
		target.Committed.merge(source.Committed)
	})
	mergeSlices(&s.BackgroundSeconds, other.BackgroundSeconds, (*tally).merge)
	s.CrossShardCount += other.CrossShardCount
	s.UnknownCount += other.UnknownCount
	s.BotCPUTime += other.BotCPUTime
	s.RecordBytes += other.RecordBytes
	s.Status.SubstitutedCount += other.Status.SubstitutedCount
	s.Status.LostSessionCount += other.Status.LostSessionCount
	if s.Status.ErrorCounts == nil {
		s.Status.ErrorCounts = map[string]int64{}
	}
	for name, count := range other.Status.ErrorCounts {
		s.Status.ErrorCounts[name] += count
	}
}

// sumKinds returns the sum over windows of the kinds that include accepts.
func sumKinds(windows [][]tally, include func(workload.Kind) bool) *tally {
	total := &tally{}
	for _, window := range windows {
		for kind := range window {
			if include(workload.Kind(kind)) {
				total.merge(&window[kind])
			}
		}
	}
	return total
}

// findWorstP99 returns the highest p99, in any window, of the kinds that include accepts.
func (s *summary) findWorstP99(include func(workload.Kind) bool) (worst float64) {
	for index := range s.Windows {
		worst = max(worst, sumKinds(s.Windows[index:index+1], include).Latency.findQuantile(0.99))
	}
	return worst
}

// findWorstWindowP99 returns the highest p99 of any type of action, or of the reads, in any window.
func (s *summary) findWorstWindowP99() float64 {
	worst := s.findWorstP99(workload.Kind.IsRead)
	for kind := range workload.KindCount {
		if kind.IsAction() {
			worst = max(worst, s.findWorstP99(func(other workload.Kind) bool { return other == kind }))
		}
	}
	return worst
}
