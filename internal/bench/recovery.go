package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/bot"
)

// normalSecondCount is the number of consecutive seconds within the latency limit that show a recovery.
const normalSecondCount = 3

// RecoveryReport describes the service while the nodes of a fault were down, and after their return.
type RecoveryReport struct {
	OutageP99Ms             float64 `json:"outage_p99_ms"`
	OutageCommittedFraction float64 `json:"outage_committed_fraction"`
	ReturnAtSeconds         float64 `json:"return_at_seconds"`
	BacklogSeconds          float64 `json:"backlog_seconds"`
	// RecoverySeconds is nil if the run ended before latency was normal.
	RecoverySeconds *float64 `json:"recovery_seconds"`
}

// recoveryMeter collects the samples of one node fault. Times are in Unix nanoseconds.
type recoveryMeter struct {
	analysis *analyzer
	// electedTime is when every shard that kept its majority had a leader. At returnTime the restart began.
	electedTime, returnTime int64
	background              tally
	backlogTime             time.Duration
}

func (m *recoveryMeter) addSample(sample *bot.Sample) {
	if sample.IntendedTime >= m.returnTime || !sample.Kind.IsAction() && !sample.Kind.IsRead() {
		return
	}
	m.backlogTime = max(m.backlogTime, time.Duration(sample.EndTime()-m.returnTime))
	if sample.Kind.IsAction() && sample.IntendedTime >= m.electedTime && m.analysis.isBackground(sample, m.analysis.findShards(sample)) {
		m.background.add(sample, sample.EndTime() <= m.returnTime+int64(m.analysis.workload.LatencyLimit))
	}
}

func (m *recoveryMeter) buildReport() *RecoveryReport {
	return &RecoveryReport{
		OutageP99Ms:             m.background.Latency.findQuantile(0.99),
		OutageCommittedFraction: divide(m.background.PunctualCount, m.background.Latency.Count-m.background.RejectedCount),
		ReturnAtSeconds:         divide(m.returnTime-m.analysis.startTime, int64(time.Second)),
		BacklogSeconds:          divide(int64(m.backlogTime), int64(time.Second)),
	}
}

// setRecoverySeconds finds the first second after the end of the backlog from which normalSecondCount
// elements of p99Ms, the timeline, are at most limitMs.
func (r *RecoveryReport) setRecoverySeconds(p99Ms []float64, limitMs float64) {
	for second := int(r.ReturnAtSeconds+r.BacklogSeconds) + 1; second+normalSecondCount <= len(p99Ms); second++ {
		if slices.Max(p99Ms[second:second+normalSecondCount]) <= limitMs {
			r.RecoverySeconds = new(divide(int64(1000*(float64(second)-r.ReturnAtSeconds)), 1000.0))
			return
		}
	}
}

func (r *RecoveryReport) formatRecovery() string {
	normal := "latency was not normal by the end"
	if r.RecoverySeconds != nil {
		normal = fmt.Sprintf("latency was normal after %.1f s", *r.RecoverySeconds)
	}
	return fmt.Sprintf("%.2f%% of the background committed during the outage, with p99 %s; from the return, the backlog took %.1f s and %s",
		100*r.OutageCommittedFraction, formatMilliseconds(r.OutageP99Ms), r.BacklogSeconds, normal)
}
