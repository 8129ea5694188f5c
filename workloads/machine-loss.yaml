# The node with the most leaders is killed, then paused, then cut off, with recovery in between.
extends: peak
faults:
  - {at: 15s, type: kill_nodes, target: most_leaders, duration: 10s}
  - {at: 50s, type: pause_nodes, target: most_leaders, duration: 10s}
  - {at: 85s, type: isolate_nodes, target: most_leaders, duration: 10s}
