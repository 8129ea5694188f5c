# The game's evening peak. Every other workload extends this one.
rate: 60000
duration: 120s
arrivals: poisson
window: 10s
latency_limit: 50ms
rejection_limit: 0.02

cluster: {nodes: 3, shards: 12}

# A tenth of the full world, which has 2 billion items and 40 million wallets.
world:
  seed: 1
  stored_items: 200000000
  stored_wallets: 4000000
  instances: 3000
  online_players: 400000
  commodities: 10000
  corporations: 2000
  tick: 50ms
  zipf: {locations: 0.7, players: 0.6, commodities: 1.0, corporations: 1.0}
  items_per_player: {median: 50, p99: 204, min: 4, max: 1000} # mean 60
  stack_quantity: {median: 40, p99: 2000, min: 1, max: 100000}
  container_fraction: 0.07
  container_depth: 3
  attribute_fraction: 0.1
  attribute_bytes: {min: 16, max: 64}
  balance: {min: 1000000000, max: 9000000000} # the money supply exceeds 2^53
  price: {min: 100, max: 10000}

streams:
  peak:
    share: 1
    mix:
      loot: 30
      place_order: 13
      cancel_order: 5
      trade: 12
      craft: 10
      consume: 10
      kill: 1
      restack: 5
      transfer: 4
      take_from_wreck: 4
      jump: 3
      login_or_logout: 2
      claim: 1
    reads_per_action: 1
    read_mix:
      wallet: 59
      book_depth: 25
      inventory_page: 9
      open_orders: 4
      history_page: 1
      get_item: 1
      trade_parties: 1

actions:
  preconditions: true
  amount: {min: 100, max: 100000} # bounties, fees, transfers and the prices of trades
  loot: {item_count: {min: 1, max: 5}, bounty_fraction: 0.25, tax_fraction: 0.1}
  trade: {item_count: {min: 1, max: 10}}
  craft: {input_count: {min: 2, max: 8}, output_count: {min: 1, max: 2}}
  consume: {max_item_count: 12}
  kill:
    item_count: {median: 9, p99: 57, min: 1, max: 400}
    drop_fraction: 0.45
    attacker_count: {median: 3, p99: 60, min: 1, max: 1000}
  take_from_wreck: {max_item_count: 5, race_fraction: 0}
  jump: {race_fraction: 0}
  drain: {balance_fraction: 0.9}
  claim: {keys_per_location: 64}
  place_order: {crossing_fraction: 0.333333, quantity: {min: 1, max: 100}, price_levels: 20, initial_count: 1}
  sell: {crossing_fraction: 0.75, quantity: {min: 1, max: 10}}
  buy: {quantity: {min: 10, max: 90}}

reads: {book_depth: 10, inventory_page_size: 50, history_page_size: 20, next_page_size: 1000}

retry: {timeout: 60s, min_backoff: 5ms, max_backoff: 500ms}
