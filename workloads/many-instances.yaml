# Ten times the players of peak on 33 times its instances. An instance's tick seldom has more than one action.
extends: peak
rate: 600000
# A node accepts at most 50,000 connections, and fewer under a low limit on open files.
cluster: {nodes: 6, shards: 12}
world:
  stored_items: 2000000000
  stored_wallets: 40000000
  instances: 100000
  online_players: 4000000
  zipf: {locations: 0}
