# An operator splits a shard, merges it again, adds a node, and drains the node with the most leaders.
extends: peak
duration: 110s
cluster: {nodes: 6, shards: 12}
faults:
  - {at: 15s, type: split_shard, target: most_leaders, duration: 10s}
  - {at: 35s, type: merge_shards, target: most_leaders, duration: 10s}
  - {at: 55s, type: add_nodes, target: most_leaders, duration: 20s}
  - {at: 80s, type: drain_nodes, target: most_leaders, duration: 25s}
