package runner

import "github.com/dovetailforge/meridian/internal/bench/workload"

// NotificationReport describes the notifications of the transactions of a run. A delay runs from the commit timestamp to the instance's callback.
type NotificationReport struct {
	Count            int64   `json:"count"`
	GapCount         int64   `json:"gap_count"`
	P50Ms            float64 `json:"p50_ms"`
	P99Ms            float64 `json:"p99_ms"`
	WorstWindowP99Ms float64 `json:"worst_window_p99_ms"`
}

func buildNotificationReport(total *summary) *NotificationReport {
	isNotification := func(kind workload.Kind) bool { return kind == workload.Notification }
	delays := &sumKinds(total.Windows, isNotification).Latency
	return &NotificationReport{
		Count: delays.Count, P50Ms: delays.findQuantile(0.5), P99Ms: delays.findQuantile(0.99), WorstWindowP99Ms: total.findWorstP99(isNotification),
		GapCount: sumKinds(total.Windows, func(kind workload.Kind) bool { return kind == workload.NotificationGap }).Latency.Count,
	}
}
