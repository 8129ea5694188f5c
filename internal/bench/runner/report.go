package runner

import (
	"fmt"
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// Report is the result of a run. docs/benchmarking.md defines each field.
type Report struct {
	Workload        string  `json:"workload"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	NodeCount       int     `json:"node_count"`
	ShardCount      int     `json:"shard_count"`
	InstanceCount   int     `json:"instance_count"`
	PlayerCount     int     `json:"player_count"`
	ItemCount       int64   `json:"item_count"`
	ImportSeconds   float64 `json:"import_seconds"`

	OfferedPerSecond   float64 `json:"offered_per_second"`
	CommittedPerSecond float64 `json:"committed_per_second"`
	ReadsPerSecond     float64 `json:"reads_per_second"`
	P50Ms              float64 `json:"p50_ms"`
	P99Ms              float64 `json:"p99_ms"`
	WorstWindowP99Ms   float64 `json:"worst_window_p99_ms"`
	ReadP99Ms          float64 `json:"read_p99_ms"`
	LongestStallMs     int     `json:"longest_stall_ms"`
	ElectionCount      uint64  `json:"election_count"`
	WithinLimits       bool    `json:"within_limits"`
	LatencyLimitMs     float64 `json:"latency_limit_ms"`

	LedgerCPUUsPerAction float64 `json:"ledger_cpu_us_per_action"`
	LedgerRSSBytes       int64   `json:"ledger_rss_bytes"`
	NodeRSSBytes         int64   `json:"node_rss_bytes"`
	LedgerDiskBytes      int64   `json:"ledger_disk_bytes,omitempty"`
	BotCPUUsPerAction    float64 `json:"bot_cpu_us_per_action"`
	RecordBytes          int64   `json:"record_bytes"`

	PacketsPerAction float64 `json:"packets_per_action"`
	RoundTripP50Ms   float64 `json:"round_trip_p50_ms,omitempty"`
	RoundTripP99Ms   float64 `json:"round_trip_p99_ms,omitempty"`

	CrossShardFraction float64          `json:"cross_shard_fraction"`
	RejectedCount      int64            `json:"rejected_count"`
	UnansweredCount    int64            `json:"unanswered_count"`
	OverloadedCount    int64            `json:"overloaded_count"`
	UnknownCount       int64            `json:"unknown_count"`
	SubstitutedCount   int64            `json:"substituted_count"`
	LostSessionCount   int64            `json:"lost_session_count"`
	ErrorCounts        map[string]int64 `json:"error_counts"`

	Verified         bool     `json:"verified"`
	CheckedCount     int64    `json:"checked_count"`
	AuditedItemCount int64    `json:"audited_item_count"`
	ViolationCount   int64    `json:"violation_count"`
	Violations       []string `json:"violations,omitempty"`

	OverloadCommittedPerSecond  *float64 `json:"overload_committed_per_second,omitempty"`
	HotBookPerSecond            *float64 `json:"hot_book_per_second,omitempty"`
	HotBookMatchedFraction      *float64 `json:"hot_book_matched_fraction,omitempty"`
	SettlementP99Ms             *float64 `json:"settlement_p99_ms,omitempty"`
	BackgroundP99Ms             *float64 `json:"background_p99_ms,omitempty"`
	BackgroundCommittedFraction *float64 `json:"background_committed_fraction,omitempty"`
	StaleAttemptCount           *int64   `json:"stale_attempt_count,omitempty"`
	StaleCommitCount            *int64   `json:"stale_commit_count,omitempty"`
	ReclaimSeconds              *float64 `json:"reclaim_seconds,omitempty"`

	Operations *OperationsReport `json:"operations,omitempty"`
	// ContinuousBackup is nil without Options.WithContinuousBackup.
	ContinuousBackup *ContinuousBackupReport `json:"continuous_backup,omitempty"`

	// NotificationReport is nil without Options.WithNotifications.
	*NotificationReport

	// Stages is nil if no sampled action was answered. StagesError says why, or which node is missing from it.
	Stages      *StageReport `json:"stages,omitempty"`
	StagesError string       `json:"stages_error,omitempty"`

	ByAction map[string]CallReport `json:"by_action"`
	ByRead   map[string]CallReport `json:"by_read"`
	Faults   []FaultReport         `json:"faults,omitempty"`
	Steps    []StepReport          `json:"steps,omitempty"`
	Events   []Event               `json:"events,omitempty"`
	Timeline Timeline              `json:"timeline"`
}

// CallReport describes the calls of one type.
type CallReport struct {
	OfferedCount     int64   `json:"offered_count"`
	CommittedCount   int64   `json:"committed_count"`
	RejectedCount    int64   `json:"rejected_count"`
	P50Ms            float64 `json:"p50_ms"`
	P50RoundTrips    float64 `json:"p50_round_trips,omitempty"`
	P99Ms            float64 `json:"p99_ms"`
	WorstWindowP99Ms float64 `json:"worst_window_p99_ms"`
}

// FaultReport describes one fault and the recovery from it.
type FaultReport struct {
	Type      string   `json:"type"`
	AtSeconds float64  `json:"at_seconds"`
	Nodes     []string `json:"nodes,omitempty"`
	// For each shard that lost its leader, and each that lost its majority: the time to its next commit.
	LeaderlessSeconds []float64 `json:"leaderless_seconds,omitempty"`
	NoQuorumSeconds   []float64 `json:"no_quorum_seconds,omitempty"`
	*RecoveryReport
	*DegradationReport

	PlayerCount          int     `json:"player_count,omitempty"`
	ReclaimedPlayerCount int     `json:"reclaimed_player_count,omitempty"`
	HeldItemCount        int64   `json:"held_item_count,omitempty"`
	ReclaimedItemCount   int64   `json:"reclaimed_item_count,omitempty"`
	ReclaimSeconds       float64 `json:"reclaim_seconds,omitempty"`
	StaleAttemptCount    int64   `json:"stale_attempt_count,omitempty"`
	StaleCommitCount     int64   `json:"stale_commit_count,omitempty"`
}

// Timeline has one element in each list for each second of the run.
type Timeline struct {
	CommittedCount  []int64   `json:"committed_count"`
	P50Ms           []float64 `json:"p50_ms"`
	P99Ms           []float64 `json:"p99_ms"`
	ReadP99Ms       []float64 `json:"read_p99_ms"`
	LongestWaitMs   []float64 `json:"longest_wait_ms"`
	BackgroundP99Ms []float64 `json:"background_p99_ms,omitempty"`
	LedgerRSSBytes  []int64   `json:"ledger_rss_bytes"`
}

// divide returns the quotient to four decimal places, or 0 if denominator is 0.
func divide[Number int64 | float64](numerator int64, denominator Number) float64 {
	if denominator == 0 {
		return 0
	}
	return math.Round(1e4*float64(numerator)/float64(denominator)) / 1e4
}

func (r *run) buildReport(total *summary, faults []FaultReport, status *meridianv1.ClusterStatus) *Report {
	w := r.Workload
	actions, reads := sumKinds(total.Windows, workload.Kind.IsAction), sumKinds(total.Windows, workload.Kind.IsRead)
	report := &Report{
		Workload: w.Name, Seed: r.Seed, DurationSeconds: w.Duration.Seconds(), ImportSeconds: r.importTime.Round(time.Millisecond).Seconds(),
		NodeCount: len(status.Nodes), ShardCount: len(status.Shards),
		InstanceCount: w.World.Instances, PlayerCount: r.world.CountOnlineAccounts(), ItemCount: r.world.CountItems(),

		OfferedPerSecond:   divide(actions.Latency.Count, w.Duration.Seconds()),
		CommittedPerSecond: divide(actions.PunctualCount, w.Duration.Seconds()),
		ReadsPerSecond:     divide(reads.PunctualCount, w.Duration.Seconds()),
		P50Ms:              actions.Latency.findQuantile(0.5), P99Ms: actions.Latency.findQuantile(0.99),
		ReadP99Ms: reads.Latency.findQuantile(0.99), ElectionCount: r.counters.electionCount,
		LatencyLimitMs: 1000 * w.LatencyLimit.Seconds(), Events: r.events.events,
		PacketsPerAction: divide(int64(r.counters.packetCount), actions.PunctualCount),

		LedgerCPUUsPerAction: divide(r.ledgerUsage.cpuTime.Microseconds(), actions.PunctualCount),
		BotCPUUsPerAction:    divide(total.BotCPUTime.Microseconds(), actions.PunctualCount),
		LedgerRSSBytes:       r.ledgerUsage.maxRSSBytes, NodeRSSBytes: r.ledgerUsage.maxProcessRSSBytes,
		LedgerDiskBytes: measureDirectoryBytes(r.directories.data), RecordBytes: total.RecordBytes,

		CrossShardFraction: divide(total.CrossShardCount, actions.SucceededCount),
		RejectedCount:      actions.RejectedCount, UnansweredCount: actions.Latency.Count - actions.SucceededCount - actions.RejectedCount,
		OverloadedCount: actions.OverloadedCount, OverloadCommittedPerSecond: computeOverloadRate(w, total.CommitCounts),
		UnknownCount: total.UnknownCount, SubstitutedCount: total.Status.SubstitutedCount,
		LostSessionCount: total.Status.LostSessionCount, ErrorCounts: total.Status.ErrorCounts,
		Operations: r.operations, ContinuousBackup: r.continuousBackup.getReport(),
		Timeline: Timeline{CommittedCount: total.CommitCounts, LedgerRSSBytes: r.rssBytes[1:]},
	}
	for index := range total.Shards {
		report.LongestStallMs = max(report.LongestStallMs, total.Shards[index].findLongestStall())
	}
	for index := range total.Seconds {
		report.Timeline.P50Ms = append(report.Timeline.P50Ms, total.Seconds[index].Latency.findQuantile(0.5))
		report.Timeline.P99Ms = append(report.Timeline.P99Ms, total.Seconds[index].Latency.findQuantile(0.99))
		report.Timeline.LongestWaitMs = append(report.Timeline.LongestWaitMs, total.Seconds[index].Latency.findQuantile(1))
	}
	for index := range total.ReadSeconds {
		report.Timeline.ReadP99Ms = append(report.Timeline.ReadP99Ms, total.ReadSeconds[index].Latency.findQuantile(0.99))
		report.Timeline.LongestWaitMs = extend(report.Timeline.LongestWaitMs, index+1)
		report.Timeline.LongestWaitMs[index] = max(report.Timeline.LongestWaitMs[index], total.ReadSeconds[index].Latency.findQuantile(1))
	}
	if r.roundTrips.Count > 0 {
		report.RoundTripP50Ms, report.RoundTripP99Ms = r.roundTrips.findQuantile(0.5), r.roundTrips.findQuantile(0.99)
	}
	report.addCallTypes(total)
	report.WithinLimits = actions.SucceededCount > 0 && report.WorstWindowP99Ms <= report.LatencyLimitMs &&
		float64(actions.RejectedCount) < w.RejectionLimit*float64(actions.Latency.Count)
	report.addHotBook(w, total)
	if r.WithNotifications {
		report.NotificationReport = buildNotificationReport(total)
	}
	if len(w.HotKeys)+len(w.Faults) > 0 {
		report.addBackground(total.BackgroundSeconds)
	}
	report.addFaults(faults, w.LatencyLimit)
	return report
}

func (r *Report) addBackground(seconds []tally) {
	var background tally
	for index := range seconds {
		background.merge(&seconds[index])
		r.Timeline.BackgroundP99Ms = append(r.Timeline.BackgroundP99Ms, seconds[index].Latency.findQuantile(0.99))
	}
	if background.Latency.Count > 0 {
		r.BackgroundP99Ms = new(background.Latency.findQuantile(0.99))
		r.BackgroundCommittedFraction = new(divide(background.SucceededCount, background.Latency.Count-background.RejectedCount))
	}
}

func (r *Report) addCallTypes(total *summary) {
	r.ByAction, r.ByRead = map[string]CallReport{}, map[string]CallReport{}
	r.WorstWindowP99Ms = total.findWorstWindowP99()
	for kind := range workload.KindCount {
		isKind := func(other workload.Kind) bool { return other == kind }
		calls := sumKinds(total.Windows, isKind)
		if calls.Latency.Count == 0 || !kind.IsAction() && !kind.IsRead() {
			continue
		}
		row := CallReport{
			OfferedCount: calls.Latency.Count, CommittedCount: calls.SucceededCount, RejectedCount: calls.RejectedCount,
			P50Ms: calls.Latency.findQuantile(0.5), P99Ms: calls.Latency.findQuantile(0.99), WorstWindowP99Ms: total.findWorstP99(isKind),
		}
		row.P50RoundTrips = divide(int64(1000*row.P50Ms), 1000*r.RoundTripP50Ms)
		if kind.IsRead() {
			r.ByRead[kind.String()] = row
		} else {
			r.ByAction[kind.String()] = row
		}
	}
}

// addHotBook reports the sells on hot books, per second of the time in which they were offered.
func (r *Report) addHotBook(w *workload.Workload, total *summary) {
	sells := sumKinds(total.Windows, func(kind workload.Kind) bool { return kind == workload.Sell })
	var longestActiveTime time.Duration
	for _, stream := range w.Streams {
		if _, activeTime := w.CountActions(stream); stream.Mix[workload.Sell.String()] > 0 {
			longestActiveTime = max(longestActiveTime, activeTime)
		}
	}
	if longestActiveTime > 0 {
		r.HotBookPerSecond = new(divide(sells.PunctualCount, longestActiveTime.Seconds()))
		r.HotBookMatchedFraction = new(divide(sells.MatchedCount, sells.SucceededCount))
	}
}

func (r *Report) addFaults(faults []FaultReport, latencyLimit time.Duration) {
	r.Faults = faults
	var staleAttemptCount, staleCommitCount int64
	var reclaimSeconds float64
	for _, fault := range faults {
		if fault.RecoveryReport != nil {
			fault.setRecoverySeconds(&r.Timeline, 1000*latencyLimit.Seconds())
		}
		if fault.Type == workload.FreezeInstance || fault.Type == workload.TakeOverPlayers {
			r.StaleAttemptCount, r.StaleCommitCount = &staleAttemptCount, &staleCommitCount
		}
		if fault.Type == workload.FreezeInstance || fault.Type == workload.KillInstances {
			r.ReclaimSeconds, reclaimSeconds = &reclaimSeconds, max(reclaimSeconds, fault.ReclaimSeconds)
		}
		staleAttemptCount += fault.StaleAttemptCount
		staleCommitCount += fault.StaleCommitCount
	}
	if staleCommitCount > 0 {
		r.ViolationCount += staleCommitCount
		r.Violations = append(r.Violations, fmt.Sprintf("%d actions committed under a superseded lease", staleCommitCount))
	}
}

// Err returns an error if the run had a violation.
func (r *Report) Err() error {
	if r.ViolationCount > 0 {
		return fmt.Errorf("workload %s with seed %d had %d violations", r.Workload, r.Seed, r.ViolationCount)
	}
	return nil
}
