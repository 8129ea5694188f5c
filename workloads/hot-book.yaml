# Sells on one book. One bid for every ten sells replaces the demand that they consume.
extends: peak
rate: 150000
world: {stored_items: 0, stored_wallets: 0, online_players: 0}
hot_keys:
  ore: {commodity: 34}
actor_groups:
  sellers: {count: 50000, stock: ore}
  bidders: {count: 5000, initial_bid: ore}
streams:
  peak: null
  sells: {actors: sellers, hot_key: ore, share: 1, mix: {sell: 1}}
  bids: {actors: bidders, hot_key: ore, share: 0.1, mix: {buy: 1}}
actions:
  sell: {crossing_fraction: 0.95}
  buy: {quantity: {min: 20, max: 100}}
