# Example Prometheus alerts. docs/operations.md says what to do about each failure.
groups:
  - name: meridian
    rules:
      # A node that is down has no metrics, so the next two rules look for missing ones.
      - alert: MeridianClusterDown
        expr: absent(meridian_groups)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No node answers, so the ledger commits nothing."}
      - alert: MeridianShardHasNoReplica
        expr: max(meridian_groups) - (count(count by (group) (meridian_group_is_leader)) or vector(0)) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} groups have no running replica and commit nothing."}
      - alert: MeridianShardHasNoLeader
        expr: max by (group) (meridian_group_is_leader) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Group {{ $labels.group }} has no leader and commits nothing."}
      - alert: MeridianNodeDown
        expr: up{job="meridian"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.instance }} does not answer."}
      - alert: MeridianReplicaSuspect
        expr: meridian_group_awaits_probes == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The replica of group {{ $labels.group }} on {{ $labels.instance }} cannot confirm its disk."}
      - alert: MeridianDamagedFile
        expr: increase(meridian_scrub_damaged_files_total[1d]) > 0 or meridian_group_damaged == 1
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} has damaged a file."}
      - alert: MeridianDamagedMemory
        expr: increase(meridian_damaged_states_total[1d]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A replica on {{ $labels.instance }} had damaged state in memory. Check that machine, and run the audit."}
      - alert: MeridianReplicasDisagree
        expr: meridian_group_digests_disputed == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The replicas of shard {{ $labels.group }} have different digests, and none has a majority."}
      - alert: MeridianClockOffset
        expr: abs(meridian_clock_offset_seconds) > 0.5
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the cluster's time."}
      - alert: MeridianClusterTimeUnknown
        expr: meridian_cluster_time_unknown == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Node {{ $labels.instance }} does not know the cluster's time, so the shards that it leads commit nothing."}
      - alert: MeridianClusterTimeUncertain
        expr: meridian_cluster_time_uncertainty_seconds > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Node {{ $labels.instance }} knows the cluster's time only within {{ $value | humanizeDuration }}, and refuses what depends on it. `meridian status` has the remedy."}
      - alert: MeridianArchiveFailing
        expr: meridian_archive_failing == 1 or increase(meridian_archive_failures_total[5m]) > 10
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.instance }} cannot write or read the archive."}
      - alert: MeridianSessionsExpiring
        expr: sum(increase(meridian_shard_sessions_expired_total[5m])) > clamp_min(0.05 * sum(max by (shard) (max_over_time(meridian_shard_sessions[5m]))), 3)
        labels: {severity: page}
        annotations: {summary: "Over 5% of the sessions expired within 5 minutes, so their instances lost their leases."}
      - alert: MeridianOnlinePlayersExceedMemory
        expr: sum by (instance) (rate(meridian_shard_leased_accounts_evicted_total[2m])) > 100
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.instance }} evicts accounts that are in play. Raise its --memory-limit, or add nodes."}
      - alert: MeridianSettlementLag
        expr: max by (shard) (meridian_shard_settlement_lag_seconds) > 5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The books of shard {{ $labels.shard }} have owed their makers proceeds for {{ $value | humanizeDuration }}."}
      # 26 hours suits a daily backup.
      - alert: MeridianBackupOld
        expr: time() - max(meridian_last_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The cluster has no backup from the last 26 hours."}
      # A continuous backup reports every 30 s, which tells it from daily ones.
      - alert: MeridianContinuousBackupBehind
        expr: time() - max(meridian_last_backup_timestamp_seconds) > 120 and max(changes(meridian_last_backup_timestamp_seconds[1d])) > 30
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The continuous backup is over two minutes behind: check `meridian backup --follow`."}
      - alert: MeridianUpgradeUnfinished
        expr: max(meridian_binary_cluster_version) > max(meridian_active_cluster_version)
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "An upgrade began over a day ago: finish it with `meridian finalize-upgrade`, or roll it back."}
      - alert: MeridianDiskFillsWithinADay
        expr: predict_linear(meridian_disk_available_bytes[1h], 86400) < 0 or meridian_disk_full == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, or will be within a day."}
      - alert: MeridianHistoryFillsTheDisk
        expr: meridian_history_days_left > 0 and meridian_history_days_left < 30
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The history fills the disk of {{ $labels.instance }} in {{ $value | humanize }} days: give the nodes a redundant archive, or more disks."}
      - alert: MeridianSlowDisk
        expr: avg_over_time(meridian_wal_sync_seconds[5m]) > 0.02
        labels: {severity: ticket}
        annotations: {summary: "Log syncs on {{ $labels.instance }} take over 20 ms."}
      - alert: MeridianSlowNode
        expr: avg_over_time(meridian_slow[5m]) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is much slower than its peers, and has lost its leaders and clients: see `meridian status`."}
      - alert: MeridianHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(meridian_request_duration_seconds_bucket[1m]))) > 0.064
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of requests is over 64 ms."}
      - alert: MeridianOverloaded
        expr: sum(rate(meridian_requests_overloaded_total[1m])) > 0.01 * sum(rate(meridian_requests_total[1m]))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the requests are refused for overload."}
      - alert: MeridianFrequentElections
        expr: sum(increase(meridian_elections_total[15m])) > count(count by (group) (meridian_group_is_leader))
        labels: {severity: ticket}
        annotations: {summary: "There were more elections in 15 minutes than there are groups."}
