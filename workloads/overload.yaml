# Three times the ledger's maximum rate for 30 s. Set --rate to the result of peak --find-max.
extends: peak
duration: 60s
retry: {timeout: 1s}
streams:
  peak:
    phases: [{at: 0s, factor: 0.5}, {at: 10s, factor: 3}, {at: 40s, factor: 0.5}]
