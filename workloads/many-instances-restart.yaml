# A tenth of the instances restart at once, and their players reconnect to them.
extends: many-instances
faults:
  - {at: 40s, type: kill_instances, instance_count: 10000}
