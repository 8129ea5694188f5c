# Wallet transfers among a million accounts, from a few batching service clients.
extends: peak
rate: 400000
world: {stored_items: 0, stored_wallets: 0, online_players: 0, instances: 0}
actor_groups:
  accounts: {count: 1000000, service_clients: 8, tick: 5ms}
streams:
  peak: null
  transfers: {actors: accounts, share: 1, mix: {transfer: 1}}
