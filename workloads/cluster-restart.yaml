# Every node gets SIGKILL under load and restarts from its disk.
extends: peak
faults:
  - {at: 50s, type: kill_nodes, target: all, duration: 2s}
