package runner

import (
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/bench/bot"
)

// normalSecondCount is the number of consecutive seconds within the latency limit that show a recovery.
const normalSecondCount = 3

// RecoveryReport describes the service while the nodes of a fault were down, and after their return.
type RecoveryReport struct {
	// LongestWaitSeconds is the latency of the slowest action or read that was in progress during the fault.
	LongestWaitSeconds      float64 `json:"longest_wait_seconds"`
	OutageP99Ms             float64 `json:"outage_p99_ms"`
	OutageCommittedFraction float64 `json:"outage_committed_fraction"`
	ReturnAtSeconds         float64 `json:"return_at_seconds"`
	BacklogSeconds          float64 `json:"backlog_seconds"`
	// NewCallRecoverySeconds and RecoverySeconds are nil if the run ended before latency was normal. Only the
	// second also requires an empty backlog.
	NewCallRecoverySeconds *float64 `json:"new_call_recovery_seconds"`
	RecoverySeconds        *float64 `json:"recovery_seconds"`
}

// recoveryMeter collects the samples of one node fault. Times are in Unix nanoseconds.
type recoveryMeter struct {
	analysis *analyzer
	// electedTime is when every shard that kept its majority had a leader. At returnTime the restart began.
	beginTime, electedTime, returnTime int64
	background                         tally
	backlogTime, longestWait           time.Duration
}

func (m *recoveryMeter) addSample(sample *bot.Sample) {
	if sample.IntendedTime >= m.returnTime || !sample.Kind.IsAction() && !sample.Kind.IsRead() {
		return
	}
	if sample.EndTime() >= m.beginTime {
		m.longestWait = max(m.longestWait, sample.Latency)
	}
	m.backlogTime = max(m.backlogTime, time.Duration(sample.EndTime()-m.returnTime))
	if sample.Kind.IsAction() && sample.IntendedTime >= m.electedTime && m.analysis.isBackground(sample, m.analysis.findShards(sample)) {
		m.background.add(sample, sample.EndTime() <= m.returnTime+int64(m.analysis.workload.LatencyLimit))
	}
}

func (m *recoveryMeter) buildReport() *RecoveryReport {
	return &RecoveryReport{
		LongestWaitSeconds:      divide(int64(m.longestWait), int64(time.Second)),
		OutageP99Ms:             m.background.Latency.findQuantile(0.99),
		OutageCommittedFraction: divide(m.background.PunctualCount, m.background.Latency.Count-m.background.RejectedCount),
		ReturnAtSeconds:         divide(m.returnTime-m.analysis.startTime, int64(time.Second)),
		BacklogSeconds:          divide(int64(m.backlogTime), int64(time.Second)),
	}
}

// isNormal reports whether the actions and the reads that were due in second each have a p99 of at most limitMs.
func (t *Timeline) isNormal(second int, limitMs float64) bool {
	return t.P99Ms[second] <= limitMs && (second >= len(t.ReadP99Ms) || t.ReadP99Ms[second] <= limitMs)
}

// setRecoverySeconds finds the first normalSecondCount normal seconds after the end of the backlog. New calls
// have recovered at the start of the uninterrupted series of normal seconds that includes those.
func (r *RecoveryReport) setRecoverySeconds(timeline *Timeline, limitMs float64) {
	measureFromReturn := func(second int) *float64 {
		return new(divide(int64(1000*max(0, float64(second)-r.ReturnAtSeconds)), 1000.0))
	}
	firstNormalSecond, drainedSecond := int(r.ReturnAtSeconds), int(r.ReturnAtSeconds+r.BacklogSeconds)+1
	for second := firstNormalSecond; second < len(timeline.P99Ms); second++ {
		if !timeline.isNormal(second, limitMs) {
			firstNormalSecond = second + 1
		} else if recoveredSecond := max(firstNormalSecond, drainedSecond); second+1 >= recoveredSecond+normalSecondCount {
			r.NewCallRecoverySeconds, r.RecoverySeconds = measureFromReturn(firstNormalSecond), measureFromReturn(recoveredSecond)
			return
		}
	}
}

func (r *RecoveryReport) formatRecovery() string {
	normal := "latency was not normal by the end"
	if r.RecoverySeconds != nil {
		normal = fmt.Sprintf("latency was normal after %.1f s, that of new calls after %.1f s", *r.RecoverySeconds, *r.NewCallRecoverySeconds)
	}
	return fmt.Sprintf("%.2f%% of the background committed during the outage, with p99 %s; from the return, the backlog took %.1f s and %s",
		100*r.OutageCommittedFraction, formatMilliseconds(r.OutageP99Ms), r.BacklogSeconds, normal)
}
