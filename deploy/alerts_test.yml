# Run with `promtool test rules deploy/alerts_test.yml`. Prometheus marks a target's series as stale when a scrape fails.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster has no alert
    interval: 15s
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x80}
      - {series: 'meridian_groups{instance="a"}', values: 1x80}
      - {series: 'meridian_group_is_leader{instance="a", group="1"}', values: 1x80}
      - {series: 'meridian_group_is_leader{instance="b", group="1"}', values: 0x80}
      - {series: 'meridian_group_awaits_probes{instance="a", group="1"}', values: 0x80}
      - {series: 'meridian_group_damaged{instance="a", group="1"}', values: 0x80}
      - {series: 'meridian_group_digests_disputed{instance="a", group="1"}', values: 0x80}
      - {series: 'meridian_damaged_states_total{instance="a"}', values: 0x80}
      - {series: 'meridian_clock_offset_seconds{instance="a"}', values: -0.1x80}
      - {series: 'meridian_cluster_time_unknown{instance="a"}', values: 1 0x79}
      - {series: 'meridian_cluster_time_uncertainty_seconds{instance="a"}', values: 0 4 2.5 1 0x76}
      - {series: 'meridian_archive_failing{instance="a"}', values: 0x80}
      - {series: 'meridian_archive_failures_total{instance="a"}', values: 0x40 1x39}
      - {series: 'meridian_disk_available_bytes{instance="a"}', values: 1000000x80}
      - {series: 'meridian_history_days_left{instance="a"}', values: 0x40 31x40}
      - {series: 'meridian_wal_sync_seconds{instance="a"}', values: 0.001x80}
      - {series: 'meridian_requests_total{instance="a"}', values: 0+1000x80}
      - {series: 'meridian_requests_overloaded_total{instance="a"}', values: 0+1x80}
      - {series: 'meridian_elections_total{instance="a"}', values: 1x80}
      - {series: 'meridian_shard_settlement_lag_seconds{instance="a", shard="1"}', values: 0.25x10 8 23 0x68}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: stopping all nodes pages
    interval: 15s
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x4 0x400}
      - {series: 'meridian_groups{instance="a"}', values: 1x4 stale}
      - {series: 'meridian_group_is_leader{instance="a", group="1"}', values: 1x4 stale}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, severity) (ALERTS{alertstate="firing"})', eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MeridianClusterDown", severity="page"}', value: 1}]
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="MeridianClusterDown", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianNodeDown", severity="ticket"}', value: 1}

  - name: a continuous backup that stops pages
    interval: 30s
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x80}
      - {series: 'meridian_groups{instance="a"}', values: 1x80}
      - {series: 'meridian_group_is_leader{instance="a", group="1"}', values: 1x80}
      - {series: 'meridian_last_backup_timestamp_seconds{instance="a"}', values: 0+30x40 1200x39}
    promql_expr_test:
      - {expr: *firing, eval_time: 22m, exp_samples: []}
      - {expr: *firing, eval_time: 24m, exp_samples: [{labels: '{alertname="MeridianContinuousBackupBehind", severity="page"}', value: 1}]}

  - name: stopping all replicas of one shard pages
    interval: 15s
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 2x20}
      - {series: 'meridian_group_is_leader{instance="a", group="1"}', values: 1x20}
      - {series: 'meridian_group_is_leader{instance="b", group="2"}', values: 1x4 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MeridianShardHasNoReplica", severity="page"}', value: 1}]

  - name: each other fault has its alert
    interval: 15s
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 1x80}
      - {series: 'meridian_group_is_leader{instance="a", group="1"}', values: 0x80}
      - {series: 'meridian_group_awaits_probes{instance="a", group="1"}', values: 1x80}
      - {series: 'meridian_group_damaged{instance="a", group="1"}', values: 1x80}
      - {series: 'meridian_group_digests_disputed{instance="a", group="1"}', values: 1x80}
      - {series: 'meridian_damaged_states_total{instance="a"}', values: 0x4 1x75}
      - {series: 'meridian_scrub_damaged_files_total{instance="b"}', values: 0x4 1x75}
      - {series: 'meridian_clock_offset_seconds{instance="a"}', values: -2x80}
      - {series: 'meridian_clock_offset_seconds{instance="b"}', values: 31536000x80}
      - {series: 'meridian_cluster_time_unknown{instance="a"}', values: 1x80}
      - {series: 'meridian_cluster_time_uncertainty_seconds{instance="b"}', values: 3600x80}
      - {series: 'meridian_archive_failing{instance="a"}', values: 1x80}
      - {series: 'meridian_archive_failures_total{instance="b"}', values: 0+15x80}
      - {series: 'meridian_disk_available_bytes{instance="a"}', values: 1000000-1000x80}
      - {series: 'meridian_history_days_left{instance="a"}', values: 11x80}
      - {series: 'meridian_disk_full{instance="b"}', values: 1x80}
      - {series: 'meridian_wal_sync_seconds{instance="a"}', values: 0.05x80}
      - {series: 'meridian_slow{instance="a"}', values: 1x80}
      - {series: 'meridian_slow{instance="b"}', values: 0x70 1 0x9}
      - {series: 'meridian_request_duration_seconds_bucket{instance="a", le="0.064"}', values: 0+900x80}
      - {series: 'meridian_request_duration_seconds_bucket{instance="a", le="0.128"}', values: 0+1000x80}
      - {series: 'meridian_request_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x80}
      - {series: 'meridian_requests_total{instance="a"}', values: 0+1000x80}
      - {series: 'meridian_requests_overloaded_total{instance="a"}', values: 0+100x80}
      - {series: 'meridian_elections_total{instance="a"}', values: 0+1x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MeridianShardHasNoLeader", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianReplicaSuspect", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianDamagedFile", severity="ticket"}', value: 2}
          - {labels: '{alertname="MeridianDamagedMemory", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianReplicasDisagree", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianClockOffset", severity="ticket"}', value: 2}
          - {labels: '{alertname="MeridianClusterTimeUnknown", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianClusterTimeUncertain", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianArchiveFailing", severity="ticket"}', value: 2}
          - {labels: '{alertname="MeridianDiskFillsWithinADay", severity="page"}', value: 2}
          - {labels: '{alertname="MeridianHistoryFillsTheDisk", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianSlowDisk", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianSlowNode", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianHighLatency", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianOverloaded", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianFrequentElections", severity="ticket"}', value: 1}

  - name: many expired sessions page, and a few crashed instances do not
    interval: 15s
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 0x200}
      - {series: 'meridian_shard_sessions{instance="a", shard="1"}', values: 10x40 1000x160}
      - {series: 'meridian_shard_sessions{instance="b", shard="1"}', values: 0x200}
      - {series: 'meridian_shard_sessions_expired_total{instance="a", shard="1"}', values: 0x9 2x69 32x39 103x80}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS[29m])', eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 31m
        exp_samples: [{labels: '{alertname="MeridianSessionsExpiring", severity="page"}', value: 1}]
      - {expr: *firing, eval_time: 40m, exp_samples: []}

  - name: lasting evictions of leased accounts open a ticket
    interval: 15s
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 0x60}
      - {series: 'meridian_shard_leased_accounts_evicted_total{instance="a", shard="1"}', values: 0+3000x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 8m
        exp_samples: [{labels: '{alertname="MeridianOnlinePlayersExceedMemory", severity="ticket"}', value: 1}]

  - name: a stalled settlement pages
    interval: 15s
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 0x20}
      - {series: 'meridian_shard_settlement_lag_seconds{instance="a", shard="1"}', values: 0+15x20}
      - {series: 'meridian_shard_settlement_lag_seconds{instance="b", shard="1"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MeridianSettlementLag", severity="page"}', value: 1}]

  - name: an upgrade that is unfinished after a day makes a ticket
    interval: 4m
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 0x420}
      - {series: 'meridian_binary_cluster_version{instance="a"}', values: 5x420}
      - {series: 'meridian_active_cluster_version{instance="a"}', values: 4x390 5x29}
    promql_expr_test:
      - {expr: *firing, eval_time: 23h, exp_samples: []}
      - {expr: *firing, eval_time: 25h, exp_samples: [{labels: '{alertname="MeridianUpgradeUnfinished", severity="ticket"}', value: 1}]}
      - {expr: *firing, eval_time: 27h, exp_samples: []}

  # The test's time starts at 0, which also stands for a cluster without a backup. Node b has an outdated topology.
  - name: a missing or old backup makes a ticket
    interval: 4m
    input_series:
      - {series: 'meridian_groups{instance="a"}', values: 0x900}
      - {series: 'meridian_last_backup_timestamp_seconds{instance="a"}', values: 0x434 104400x465}
      - {series: 'meridian_last_backup_timestamp_seconds{instance="b"}', values: 0x900}
    promql_expr_test:
      - {expr: *firing, eval_time: 28h, exp_samples: &backup [{labels: '{alertname="MeridianBackupOld", severity="ticket"}', value: 1}]}
      - {expr: *firing, eval_time: 54h, exp_samples: []}
      - {expr: *firing, eval_time: 57h, exp_samples: *backup}
