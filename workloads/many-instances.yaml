# Ten times the players of peak on 33 times its instances. An instance's tick seldom has more than one action.
extends: peak
rate: 600000
# A node accepts at most 50,000 connections, and fewer under a low limit on open files.
# The online players need 12 KiB each, of which 40% is resident.
cluster: {nodes: 6, shards: 12, memory_gib: 46}
world:
  stored_items: 2000000000
  stored_wallets: 40000000
  instances: 100000
  online_players: 4000000
  zipf: {locations: 0}
