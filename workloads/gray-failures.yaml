# Partial faults, after each of which every shard still has a majority that some path reaches.
extends: peak
cluster: {nodes: 6, shards: 12}
duration: 150s
faults:
  - {at: 10s, type: cut_outbound, target: rack, duration: 15s}
  - {at: 45s, type: cut_inbound, target: rack, duration: 15s}
  - {at: 80s, type: lose_packets, target: leader_pair, loss_fraction: 1, duration: 15s}
  - {at: 105s, type: lose_packets, target: leader_pair, loss_fraction: 0.2, duration: 15s}
  - {at: 130s, type: slow_disk, target: most_leaders, sync_delay: 200ms, duration: 15s}
