# One instance is stopped, replaced and resumed. Another loses its leases but keeps its session.
extends: peak
faults:
  - {at: 30s, type: freeze_instance, item_count: 8000, duration: 30s}
  - {at: 80s, type: take_over_players, item_count: 8000}
