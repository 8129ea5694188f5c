# One node of six stays alive, but is slow: it is stopped most of the time, then has a CPU quota, then a slow disk.
extends: peak
cluster: {nodes: 6, shards: 12}
faults:
  - {at: 10s, type: throttle_nodes, target: most_leaders, period: 114ms, pause_time: 80ms, duration: 15s}
  - {at: 55s, type: limit_cpu, target: most_leaders, period: 100ms, cpu_fraction: 0.5, duration: 15s}
  - {at: 100s, type: slow_disk, target: most_leaders, sync_delay: 30ms, duration: 15s}
