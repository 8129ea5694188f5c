# hot-book beside the evening peak. --rate sets the sells only.
extends: market-crash
rate: 250000
streams:
  peak: {share: 0, rate: 60000}
  sells: {share: 1, rate: 0, phases: null}
  bids: {share: 0.1, rate: 0, phases: null}
actions:
  sell: {crossing_fraction: 0.95}
  buy: {quantity: {min: 20, max: 100}}
