# A rack fails with its ledger nodes and 300 instances. The instances restart at once.
extends: peak
faults:
  - {at: 40s, type: kill_nodes, target: rack, duration: 40s}
  - {at: 40s, type: kill_instances, instance_count: 300, elsewhere_fraction: 0.5}
