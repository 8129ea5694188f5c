package node

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
)

// metricsCollector reads the node's own counters at each scrape, so metrics cost the commit path nothing.
type metricsCollector struct {
	nodeID   platform.NodeID
	core     *Core
	scrubber *scrub.Scrubber
	archiver *archive.Archiver
	gateway  *gateway.Gateway
	hub      *notification.Hub
	tracer   *tracing.Tracer
}

func (c *metricsCollector) newHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(c, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// Describe implements prometheus.Collector. It describes nothing, because the shards come and go.
func (c *metricsCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	host := c.core.Host().Status()
	c.collectNode(metricWriter{metrics: metrics}, host)
	collectStages(metrics, c.tracer)
	c.collectHealth(metrics)
	for _, group := range host.Groups {
		writer := metricWriter{metrics, prometheus.Labels{"group": strconv.Itoa(int(group.Group))}}
		if group.Group == replica.TopologyGroupID {
			writer.labels["group"] = "topology"
		}
		writer.addFlag("group_has_leader", "1 if this replica knows a leader.", group.Leader != 0)
		writer.addFlag("group_is_leader", "1 if this replica leads.", group.Leader.Node() == c.nodeID)
		writer.addFlag("group_awaits_probes", "1 while this replica does not vote because its disk may be old.", len(group.AwaitedProbes) > 0)
		writer.addFlag("group_damaged", "1 while this replica has a damaged file and waits to be rebuilt.", group.IsDamaged && !errors.Is(group.Damage, replica.ErrDamagedState))
		writer.addFlag("group_digests_disputed", "1 on a leader while the replicas have different digests, and none has a majority.", group.DisputingReplicas != nil)
		writer.addGauge("group_confirmed_index", "The last index at which a majority had this leader's digest. 0 on a follower and for the topology.", float64(group.ConfirmedIndex))
		writer.addGauge("group_commit_index", "The index of the last log entry known to be committed.", float64(group.CommitIndex))
		writer.addGauge("group_applied_index", "The index of the last log entry passed to the state machine.", float64(group.AppliedIndex))
	}
	for id, server := range c.core.Servers() {
		writer, stats := metricWriter{metrics, prometheus.Labels{"shard": strconv.Itoa(int(id))}}, server.Stats()
		writer.addCounter("shard_actions_committed_total", "Actions committed while this replica led.", stats.LeaderCommittedCount)
		writer.addCounter("shard_reads_total", "Reads of one account or book served by this replica.", stats.ReadCount)
		writer.addCounter("shard_actions_rejected_total", "Actions rejected by a guard. Every replica counts them.", stats.RejectedCount)
		writer.addCounter("shard_attempts_abandoned_total", "Attempts that ended with no result. Every replica counts them.", stats.AbandonedCount)
		writer.addCounter("shard_entries_total", "Log entries applied.", stats.EntryCount)
		writer.addGauge("shard_pending_transactions", "Undecided transactions.", float64(stats.PendingCount))
		writer.addGauge("shard_sessions", "Sessions that are live or whose end is not confirmed by every shard. 0 on a follower.", float64(stats.SessionCount))
		writer.addCounter("shard_sessions_expired_total", "Sessions that expired for lack of renewals while this replica led.", stats.ExpiredSessionCount)
		writer.addGauge("shard_settlement_lag_seconds", "How long the oldest proceeds of a fill have awaited delivery under this leader. 0 on a follower.", stats.SettlementLag.Seconds())
		writer.addCounter("shard_leased_accounts_evicted_total", "Accounts with a live lease that were evicted for lack of memory.", stats.LeasedEvictionCount)
		writer.addGauge("shard_resident_bytes", "Memory of the resident accounts and books.", float64(stats.ResidentBytes))
	}
}

func (c *metricsCollector) collectNode(writer metricWriter, host replica.Status) {
	usage, stats := &meridianv1.NodeUsage{}, c.gateway.Stats()
	c.core.measureUsage(usage)
	writer.addGauge("disk_available_bytes", "Free space in the data directory's file system.", float64(usage.DiskAvailableBytes))
	writer.addCounter("replies_dropped_total", "Replies to other nodes that a full or broken link refused. Their calls get a retryable code.", c.core.router.CountDroppedReplies())
	writer.addGauge("round_interval_seconds", "The length of the node's rounds, or 0 while it is idle.", c.core.rounds.GetInterval().Seconds())
	writer.addFlag("disk_full", "1 while the node accepts no log entries for lack of space.", host.DiskFull)
	writer.addFlag("sealed", "1 once a shard of this node is sealed and commits no more actions.", usage.Sealed)
	writer.addGauge("clock_offset_seconds", "The system clock minus the cluster's time.", time.Duration(usage.ClockOffsetNs).Seconds())
	writer.addFlag("cluster_time_unknown", "1 from the start until the node has learned the cluster's time.", usage.ClusterTimeUnknown)
	writer.addGauge("cluster_time_uncertainty_seconds", "The width of the interval that contains the cluster's time.", time.Duration(usage.TimeUncertaintyNs).Seconds())
	writer.addGauge("pending_clock_step_seconds", "The step of most system clocks that waits for an operator.", time.Duration(usage.PendingClockStepNs).Seconds())
	writer.addGauge("groups", "The cluster's shards and its topology group.", float64(len(c.core.Agent().State().Groups)))
	writer.addGauge("binary_cluster_version", "The newest cluster version that this node's binary supports.", float64(clusterversion.Latest))
	writer.addGauge("active_cluster_version", "The cluster version whose formats the nodes write.", float64(c.core.Agent().State().Active()))
	writer.addGauge("history_days_left", "The days until the history fills the disk. 0 if it does not grow there, or is not measured yet.", float64(usage.HistoryDaysLeft))
	writer.addGauge("deferred_history_bytes", "The old history that the node has yet to fetch from the restored backup.", float64(usage.DeferredHistoryBytes))
	writer.addFlag("archive_failing", "1 if the latest attempt to archive the history failed.", usage.ArchiveError != "")
	writer.addCounter("archive_failures_total", "Failed attempts to archive, and failed reads of the archive for which a shard waited.", c.archiver.FailureCount.Load())
	writer.addGauge("last_backup_timestamp_seconds", "Unix time of the cut of the newest whole backup, or 0 if there is none.", time.Duration(c.core.Agent().State().LastBackupTime).Seconds())
	writer.addGauge("wal_bytes", "Size of the write-ahead log.", float64(host.LogBytes))
	writer.addGauge("wal_sync_seconds", "Moving average of the time that a write takes to become durable.", host.SyncLatency.Seconds())
	writer.addCounter("wal_syncs_total", "Syncs of the write-ahead log.", host.SyncCount)
	writer.addCounter("elections_total", "Elections won, other than by a transfer of leadership.", host.ElectionCount)
	writer.addCounter("damaged_states_total", "Replicas that were closed because they were outvoted, or a row in memory had a wrong checksum.", host.DamagedStateCount)
	writer.addCounter("snapshots_installed_total", "Snapshots received from other replicas.", host.SnapshotsInstalled)
	writer.addCounter("scrub_read_bytes_total", "Bytes read by the scrub.", c.scrubber.ReadBytes.Load())
	writer.addCounter("scrub_passes_total", "Completed passes of the scrub over all tables and history files.", c.scrubber.PassCount.Load())
	writer.addCounter("scrub_damaged_files_total", "Damaged files found by the scrub.", c.scrubber.DamagedFileCount.Load())
	writer.addGauge("peer_connections", "Open connections to other nodes.", float64(usage.ConnectionCount))
	writer.addGauge("peer_detours", "Nodes that are reached through a third one, because the link is cut or slow.", float64(c.core.detours.CountDetours()))
	writer.addFlag("isolated", "1 while the node is cut off from the majority of every shard or loses packets on most links, and sends its clients away.", c.core.IsIsolated())
	writer.addCounter("peer_sent_bytes_total", "Bytes sent to other nodes.", usage.BytesSentTotal)
	writer.addGauge("client_connections", "Open connections from clients.", float64(stats.ConnectionCount))
	notifications := c.hub.GetCounters()
	writer.addGauge("subscriptions", "Subscriptions to notifications on this node.", float64(notifications.SubscriptionCount))
	writer.addCounter("notifications_total", "Notifications sent to clients.", notifications.NotificationCount)
	writer.addCounter("notification_gaps_total", "Batches that told a client to read accounts again.", notifications.GapCount)
	writer.addCounter("requests_total", "Attempts received from clients.", uint64(stats.RequestCount))
	writer.addCounter("requests_overloaded_total", "Attempts refused with CODE_OVERLOADED.", uint64(stats.OverloadedCount))
	writer.addGauge("requests_queued_bytes", "Size of the requests that wait in the gateway for capacity.",
		float64(stats.Admission.UsedBytes[admission.PoolQueued]+stats.Admission.UsedBytes[admission.PoolDeferred]))
	writer.addGauge("requests_in_flight_bytes", "Cost of the interactive requests in flight.", float64(stats.Admission.UsedBytes[admission.PoolInteractive]))
	writer.addGauge("requests_limit_bytes", "Cost in flight beyond which requests are queued.", float64(stats.Admission.LimitBytes))
	writer.addGauge("requests_base_latency_seconds", "Measured latency of an action that meets no queue.", stats.Admission.BaseLatency.Seconds())
	writer.addGauge("responses_held_bytes", "Size of the responses that are expected, or that clients have not read.", float64(stats.Admission.UsedBytes[admission.PoolResponses]))
	writer.addGauge("feeds_held_bytes", "Memory that feeds have reserved for large transactions.", float64(stats.FeedMemory.HeldAmount))
	writer.addGauge("feeds_waiting", "Feeds that wait for memory.", float64(stats.FeedMemory.WaitingCount))
	// The gateway keeps no sum, so each request counts as the upper bound of its bucket.
	buckets, totalCount, totalSeconds := map[float64]uint64{}, uint64(0), 0.0
	for index, count := range stats.LatencyCounts {
		bound := gateway.GetLatencyBound(index).Seconds()
		totalCount, totalSeconds = totalCount+uint64(count), totalSeconds+float64(count)*bound
		if index < len(stats.LatencyCounts)-1 {
			buckets[bound] = totalCount
		}
	}
	description := writer.describe("request_duration_seconds", "Time from the arrival of a request's batch to its last answer.")
	writer.metrics <- prometheus.MustNewConstHistogram(description, totalCount, totalSeconds, buckets)
}

// metricWriter sends metrics that share labels.
type metricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w metricWriter) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("meridian_"+name, help, nil, w.labels)
}

func (w metricWriter) addCounter(name, help string, value uint64) {
	w.metrics <- prometheus.MustNewConstMetric(w.describe(name, help), prometheus.CounterValue, float64(value))
}

func (w metricWriter) addGauge(name, help string, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(w.describe(name, help), prometheus.GaugeValue, value)
}

func (w metricWriter) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.addGauge(name, help, value)
}
