# Three sites, 2, 30 and 70 ms from the bots. The farthest is lost, and then the leaders' own: first without a
# signal to the other nodes, and then by SIGKILL. The benchmark's own process delays all traffic, so the load is light.
extends: peak
rate: 6000
latency_limit: 200ms
cluster:
  nodes: 6
  shards: 12
  sites: [near, middle, far]
  round_trips: {near/near: 2ms, middle/middle: 2ms, far/far: 2ms, near/middle: 30ms, near/far: 70ms, middle/far: 60ms}
world: {stored_items: 20000000, stored_wallets: 400000, instances: 300, online_players: 40000}
faults:
  - {at: 15s, type: kill_nodes, target: site, site: far, duration: 10s}
  - {at: 45s, type: pause_nodes, target: site, site: near, duration: 10s}
  - {at: 85s, type: kill_nodes, target: site, site: near, duration: 10s}
