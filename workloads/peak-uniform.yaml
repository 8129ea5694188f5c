# The load of the first release's peak, for comparisons with it: evenly spaced actions without preconditions.
extends: peak
arrivals: uniform
actions: {preconditions: false}
