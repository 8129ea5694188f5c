package runner

import "github.com/dovetailforge/meridian/internal/bench/workload"

// NotificationReport describes the notifications of the transactions of a run. A delay runs from the commit timestamp to the instance's callback.
type NotificationReport struct {
	NotificationCount            int64   `json:"notification_count"`
	NotificationGapCount         int64   `json:"notification_gap_count"`
	NotificationP50Ms            float64 `json:"notification_p50_ms"`
	NotificationP99Ms            float64 `json:"notification_p99_ms"`
	NotificationWorstWindowP99Ms float64 `json:"notification_worst_window_p99_ms"`
}

func buildNotificationReport(total *summary) *NotificationReport {
	isNotification := func(kind workload.Kind) bool { return kind == workload.Notification }
	delays := &sumKinds(total.Windows, isNotification).Latency
	return &NotificationReport{
		NotificationCount: delays.Count, NotificationP50Ms: delays.findQuantile(0.5), NotificationP99Ms: delays.findQuantile(0.99),
		NotificationWorstWindowP99Ms: total.findWorstP99(isNotification),
		NotificationGapCount:         sumKinds(total.Windows, func(kind workload.Kind) bool { return kind == workload.NotificationGap }).Latency.Count,
	}
}
