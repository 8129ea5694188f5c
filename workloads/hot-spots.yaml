# A third of the peak, plus three hot books that start in one shard.
# After 40 s the load moves to a book and a wallet in another.
extends: peak
rate: 20000
duration: 90s
window: 5s
hot_keys:
  ore: {commodity: 43}
  ice: {commodity: 51}
  gas: {commodity: 64}
  salvage: {commodity: 42}
  treasury: {corporation: 6}
actor_groups:
  ore_sellers: {count: 20000, stock: ore}
  ore_bidders: {count: 2000, initial_bid: ore}
  ice_sellers: {count: 20000, stock: ice}
  ice_bidders: {count: 2000, initial_bid: ice}
  gas_sellers: {count: 20000, stock: gas}
  gas_bidders: {count: 2000, initial_bid: gas}
  salvage_sellers: {count: 20000, stock: salvage}
  salvage_bidders: {count: 2000, initial_bid: salvage}
streams:
  ore_sells: {actors: ore_sellers, hot_key: ore, rate: 55000, mix: {sell: 1}, phases: &first [{at: 0s, factor: 0}, {at: 10s, factor: 1}, {at: 50s, factor: 0}]}
  ore_bids: {actors: ore_bidders, hot_key: ore, rate: 5500, mix: {buy: 1}, phases: *first}
  ice_sells: {actors: ice_sellers, hot_key: ice, rate: 55000, mix: {sell: 1}, phases: *first}
  ice_bids: {actors: ice_bidders, hot_key: ice, rate: 5500, mix: {buy: 1}, phases: *first}
  gas_sells: {actors: gas_sellers, hot_key: gas, rate: 55000, mix: {sell: 1}, phases: *first}
  gas_bids: {actors: gas_bidders, hot_key: gas, rate: 5500, mix: {buy: 1}, phases: *first}
  salvage_sells: {actors: salvage_sellers, hot_key: salvage, rate: 90000, mix: {sell: 1}, phases: &second [{at: 0s, factor: 0}, {at: 50s, factor: 1}]}
  salvage_bids: {actors: salvage_bidders, hot_key: salvage, rate: 9000, mix: {buy: 1}, phases: *second}
  donations: {hot_key: treasury, rate: 80000, mix: {transfer: 1}, phases: *second}
