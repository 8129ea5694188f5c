# The peak, plus a minute in which 50,000 players sell one ore to 5,000 bidders.
extends: peak
hot_keys:
  ore: {commodity: 34}
actor_groups:
  sellers: {count: 50000, stock: ore}
  bidders: {count: 5000, initial_bid: ore}
streams:
  sells:
    actors: sellers
    hot_key: ore
    rate: 25000
    phases: [{at: 0s, factor: 0}, {at: 30s, factor: 1}, {at: 90s, factor: 0}]
    mix: {sell: 1}
  bids:
    actors: bidders
    hot_key: ore
    rate: 2500
    phases: [{at: 0s, factor: 0}, {at: 30s, factor: 1}, {at: 90s, factor: 0}]
    mix: {buy: 1}
