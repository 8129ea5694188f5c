# One start of the previous release destroyed upgraded replicas

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Six nodes were upgraded, started once with a3c38c8, and upgraded again. Three of six shards never had a leader again.

**Cause.** The first open rewrites Pebble's manifest in frames, which a3c38c8 takes for damage, so it gave up those replicas. Nothing that it checks earlier had changed, unless the log happened to have a new kind of record.

**Fix.** The first write of each process, which is durable before any machine opens, has a record with the version of the data. Each release of segments repeats it. a3c38c8 refuses its kind and exits.
Raising the version in the log's format file was rejected, because that write needs free space and a node must start without any.

**Cost.** A record of 3 bytes.

**Test.** `TestLogThatEarlierReleasesRefuseIsDurableBeforeAMachineOpens`.
