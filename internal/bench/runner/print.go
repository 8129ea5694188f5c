package runner

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func formatMilliseconds(value float64) string {
	if value == InfiniteMilliseconds {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", value)
}

func formatRoundTrips(count float64) string {
	if count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", count)
}

// PrintCalls writes a table of the call types.
func (r *Report) PrintCalls(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "call\toffered\tsucceeded\trejected\tp50\tp99\tworst window p99\tround trips\t")
	for _, rows := range []map[string]CallReport{r.ByAction, r.ByRead} {
		for _, name := range workload.SortKeys(rows) {
			row := rows[name]
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t\n", name, row.OfferedCount, row.CommittedCount, row.RejectedCount,
				formatMilliseconds(row.P50Ms), formatMilliseconds(row.P99Ms), formatMilliseconds(row.WorstWindowP99Ms), formatRoundTrips(row.P50RoundTrips))
		}
	}
	fmt.Fprintln(table)
	if r.Stages != nil {
		r.Stages.printRows(table)
	}
	if r.StagesError != "" {
		fmt.Fprintf(table, "Missing stages: %s\n", r.StagesError)
	}
	r.printSlowSeconds(table)
	for _, name := range workload.SortKeys(r.ErrorCounts) {
		fmt.Fprintf(table, "%d %s\n", r.ErrorCounts[name], name)
	}
	return table.Flush()
}

// PrintSummary writes the main figures and the verdict.
func (r *Report) PrintSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
	}
	printRow("Workload", "%s: %d instances, %d players and %d items on %d nodes and %d shards",
		r.Workload, r.InstanceCount, r.PlayerCount, r.ItemCount, r.NodeCount, r.ShardCount)
	printRow("Actions", "%.0f committed/s of %.0f offered/s, %.0f%% across shards; %d rejected, %d unanswered, %d unknown",
		r.CommittedPerSecond, r.OfferedPerSecond, 100*r.CrossShardFraction, r.RejectedCount, r.UnansweredCount, r.UnknownCount)
	printRow("Latency", "p50 %s, p99 %s, worst window p99 %s, read p99 %s, longest stall %d ms, %d elections", formatMilliseconds(r.P50Ms),
		formatMilliseconds(r.P99Ms), formatMilliseconds(r.WorstWindowP99Ms), formatMilliseconds(r.ReadP99Ms), r.LongestStallMs, r.ElectionCount)
	printRow("Cost", "ledger %.1f µs of CPU an action and %.2f GiB of memory; bots %.1f µs an action",
		r.LedgerCPUUsPerAction, float64(r.LedgerRSSBytes)/(1<<30), r.BotCPUUsPerAction)
	if r.RoundTripP50Ms == 0 {
		printRow("Network", "%.2f packets an action, on loopback", r.PacketsPerAction)
	} else {
		printRow("Network", "%.2f packets an action; round trip p50 %s, p99 %s",
			r.PacketsPerAction, formatMilliseconds(r.RoundTripP50Ms), formatMilliseconds(r.RoundTripP99Ms))
	}
	if r.OverloadCommittedPerSecond != nil {
		printRow("Overload", "%.0f committed/s; of the unanswered actions, the ledger refused %d with code 201 and left %d without that answer",
			*r.OverloadCommittedPerSecond, r.OverloadedCount, r.UnansweredCount-r.OverloadedCount)
	}
	if r.HotBookPerSecond != nil {
		printRow("Hot book", "%.0f sells/s, %.0f%% matched", *r.HotBookPerSecond, 100**r.HotBookMatchedFraction)
	}
	if r.SettlementP99Ms != nil {
		printRow("Settlement", "p99 %s", formatMilliseconds(*r.SettlementP99Ms))
	}
	if n := r.NotificationReport; n != nil {
		printRow("Notifications", "%d, after p50 %s, p99 %s, worst window p99 %s; %d gaps", n.NotificationCount, formatMilliseconds(n.NotificationP50Ms),
			formatMilliseconds(n.NotificationP99Ms), formatMilliseconds(n.NotificationWorstWindowP99Ms), n.NotificationGapCount)
	}
	if r.BackgroundP99Ms != nil {
		printRow("Background", "p99 %s, %.2f%% committed", formatMilliseconds(*r.BackgroundP99Ms), 100**r.BackgroundCommittedFraction)
	}
	if continuous := r.ContinuousBackup; continuous != nil {
		printRow("Increments", "%d MiB in %d objects; a loss of the cluster would have cost at most %.1f s", continuous.IncrementBytes>>20,
			continuous.IncrementCount, continuous.MaxLossSeconds)
	}
	if operations := r.Operations; operations != nil {
		printRow("Feed", "%d records, lag p99 %s, at most %s", operations.FeedRecordCount,
			formatMilliseconds(operations.FeedLagP99Ms), formatMilliseconds(operations.FeedLagMaxMs))
		printRow("Operations", "backup of %d MiB in %.1f s, from %.0f s; %d MiB archived; status p99 %s", operations.BackupBytes>>20,
			operations.BackupSeconds, operations.BackupAtSeconds, operations.ArchivedBytes>>20, formatMilliseconds(operations.StatusP99Ms))
	}
	for _, fault := range r.Faults {
		if fault.Nodes != nil {
			outages := "no shard lost its leader"
			if len(fault.LeaderlessSeconds) > 0 {
				outages = fmt.Sprintf("its shards committed again after %v s", fault.LeaderlessSeconds)
			}
			printRow("Fault", "%s %v at %.0f s: %s", fault.Type, fault.Nodes, fault.AtSeconds, outages)
			if fault.RecoveryReport != nil {
				printRow("Longest wait", "%.3f s, of any call during the fault", fault.LongestWaitSeconds)
				printRow("Recovery", "%s", fault.formatRecovery())
			}
			if fault.DegradationReport != nil {
				printRow("Degradation", "%s", fault.formatDegradation())
			}
		} else {
			printRow("Fault", "%s at %.0f s: %d of %d players had their %d items back after %.2f s", fault.Type, fault.AtSeconds,
				fault.ReclaimedPlayerCount, fault.PlayerCount, fault.ReclaimedItemCount, fault.ReclaimSeconds)
		}
	}
	if r.LostSessionCount > 0 {
		printRow("Sessions", "%d were revoked although no fault hit their instance", r.LostSessionCount)
	}
	if r.StaleAttemptCount != nil {
		printRow("Fencing", "%d actions were sent under stale leases, and %d of them committed", *r.StaleAttemptCount, *r.StaleCommitCount)
	}
	for _, step := range r.Steps {
		label := "Step"
		if step.IsProbe {
			label = "Probe"
		}
		printRow(label, "%.0f/s: worst window p99 %s, within limits: %t", step.Rate, formatMilliseconds(step.WorstWindowP99Ms), step.WithinLimits)
	}
	for _, violation := range r.Violations {
		printRow("Violation", "%s", violation)
	}
	switch {
	case r.ViolationCount > 0:
		printRow("Result", "FAILED with %d violations", r.ViolationCount)
	case r.Verified:
		printRow("Result", "passed: the checker verified %d transactions, reads and rejections; the audit of %d items balances", r.CheckedCount, r.AuditedItemCount)
	default:
		printRow("Result", "not verified; the audit of %d items balances", r.AuditedItemCount)
	}
	return table.Flush()
}
