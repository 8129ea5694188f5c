# The peak with a tenth of the request IDs random, for a cluster with a long history. BenchmarkAged in
# internal/bench/pathcost grows such a cluster with it.
extends: peak
actions:
  random_id_fraction: 0.1
