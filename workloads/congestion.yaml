# One node has little more bandwidth than it uses. It then takes over a shard of a killed node, and supplies that node's catch-up.
extends: peak
cluster: {nodes: 6, shards: 12}
duration: 45s
faults:
  - {at: 1s, type: limit_bandwidth, target: most_leaders, megabits_per_second: 280, duration: 43s}
  - {at: 8s, type: kill_nodes, target: follower, duration: 3s}
