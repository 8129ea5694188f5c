# The four actions of the PostgreSQL comparison, with its sizes and population, and no reads.
# Two thirds of the orders match at once. The others rest, and replace the demand that those consume.
extends: peak-uniform
world:
  stored_items: 0
  stored_wallets: 0
  online_players: 1000000
  commodities: 200
  zipf: {locations: 0, players: 0, commodities: 1.1, corporations: 0}
  items_per_player: 10
  container_fraction: 0
  attribute_fraction: 0
streams:
  peak:
    mix: {loot: 40, trade: 25, craft: 15, place_order: 20}
    reads_per_action: 0
actions:
  loot: {item_count: 1, bounty_fraction: 0}
  trade: {item_count: 1}
  craft: {input_count: 3, output_count: 1}
  place_order: {crossing_fraction: 0.666667, quantity: {min: 2, max: 20}}
