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
      - {series: 'meridian_clock_offset_seconds{instance="a"}', values: -0.1x80}
      - {series: 'meridian_cluster_time_unknown{instance="a"}', values: 1 0x79}
      - {series: 'meridian_archive_failing{instance="a"}', values: 0x80}
      - {series: 'meridian_archive_failures_total{instance="a"}', values: 0x40 1x39}
      - {series: 'meridian_disk_available_bytes{instance="a"}', values: 1000000x80}
      - {series: 'meridian_wal_sync_seconds{instance="a"}', values: 0.001x80}
      - {series: 'meridian_requests_total{instance="a"}', values: 0+1000x80}
      - {series: 'meridian_requests_overloaded_total{instance="a"}', values: 0+1x80}
      - {series: 'meridian_elections_total{instance="a"}', values: 1x80}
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
      - {series: 'meridian_scrub_damaged_files_total{instance="b"}', values: 0x4 1x75}
      - {series: 'meridian_clock_offset_seconds{instance="a"}', values: -2x80}
      - {series: 'meridian_clock_offset_seconds{instance="b"}', values: 31536000x80}
      - {series: 'meridian_cluster_time_unknown{instance="a"}', values: 1x80}
      - {series: 'meridian_archive_failing{instance="a"}', values: 1x80}
      - {series: 'meridian_archive_failures_total{instance="b"}', values: 0+15x80}
      - {series: 'meridian_disk_available_bytes{instance="a"}', values: 1000000-1000x80}
      - {series: 'meridian_disk_full{instance="b"}', values: 1x80}
      - {series: 'meridian_wal_sync_seconds{instance="a"}', values: 0.05x80}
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
          - {labels: '{alertname="MeridianClockOffset", severity="ticket"}', value: 2}
          - {labels: '{alertname="MeridianClusterTimeUnknown", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianArchiveFailing", severity="ticket"}', value: 2}
          - {labels: '{alertname="MeridianDiskFillsWithinADay", severity="page"}', value: 2}
          - {labels: '{alertname="MeridianSlowDisk", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianHighLatency", severity="ticket"}', value: 1}
          - {labels: '{alertname="MeridianOverloaded", severity="page"}', value: 1}
          - {labels: '{alertname="MeridianFrequentElections", severity="ticket"}', value: 1}
