# Players pay into one corporation's wallet, which a treasury service debits and reads.
extends: peak
rate: 100000
world: {stored_items: 0, stored_wallets: 0, online_players: 0}
hot_keys:
  treasury: {corporation: 1}
actor_groups:
  payers: {count: 400000}
  payees: {count: 10000, service_clients: 1, tick: 5ms}
streams:
  peak: null
  payments: {actors: payers, hot_key: treasury, share: 0.99, mix: {transfer: 1}}
  withdrawals:
    actors: payees
    hot_key: treasury
    share: 0.01
    mix: {withdraw: 1}
    reads_per_action: 1
    read_mix: {wallet: 1}
