# Some shards, not all, lose their majority for 30 s.
extends: peak
cluster: {nodes: 6, shards: 12}
faults:
  - {at: 40s, type: kill_nodes, target: shard_majority, duration: 30s}
