# The workload of `meridian demo`: the peak mix, small enough for two cores.
extends: peak
rate: 1000
duration: 18s
cluster: {nodes: 3, shards: 6}
world:
  stored_items: 300000
  stored_wallets: 6000
  instances: 20
  online_players: 2000
  commodities: 200
  corporations: 20
faults:
  - {at: 4s, type: kill_nodes, target: most_leaders, duration: 5s}
  - {at: 13s, type: take_over_players, item_count: 3000}
