# Each node in turn gets SIGTERM and is started again. The next follows as soon as it passes its health check.
extends: peak
faults:
  - {at: 15s, type: restart_nodes, target: all, duration: 2s}
