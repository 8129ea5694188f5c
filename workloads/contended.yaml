# The peak, plus calls that compete: for a wallet that stays near zero, for items, and for leases.
extends: peak
hot_keys:
  treasury: {corporation: 1}
actor_groups:
  payees: {count: 10000, service_clients: 1, tick: 5ms}
  haulers: {count: 12000, item_count: 200, container_count: 2}
  vaults: {count: 20, item_count: 20000, service_clients: 1, tick: 5ms}
streams:
  payments: {hot_key: treasury, share: 0.333334, mix: {transfer: 9, pay_two: 1}} # 20,000/s
  drains: {actors: payees, hot_key: treasury, share: 0.008334, mix: {drain: 1}} # 500/s
  amendments: {share: 0.02, mix: {amend_order: 1}}
  containers: {actors: haulers, share: 0.005, mix: {move_container: 1}}
  paging: {actors: vaults, share: 0.002, mix: {transfer: 1}, reads_per_action: 1, read_mix: {next_page: 1}}
actions:
  take_from_wreck: {race_fraction: 0.1}
  jump: {race_fraction: 0.1}
