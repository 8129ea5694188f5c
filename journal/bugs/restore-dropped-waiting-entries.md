# A restore dropped stored entries after a catch-up during an outage

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An idle shard had no leader, and `backup --follow` was down while a healthy shard logged 600 MiB and paid another, which then logged 600 MiB. The restarted command stored all of it. The restored payee had 1 of 679 acknowledged units.

**Cause.** A catch-up reads all logs at one rate in bytes, so the payee's entries were in much earlier increments than the payment. Once 512 MiB waited, the replay took their dependency for missing, and ignored the rest of their shards' logs.

**Fix.** The replay gives up no shard. At the limit it notes the first increment that it leaves out for each waiting shard, and reads those again once the shard has applied its pending entries. The same limit now bounds a restore with `--until`, which kept all entries up to the next cut in memory.

A temporary file was rejected: the entries that wait for a really missing one grow with the outage, and could fill the disk.

**Cost.** Beyond the limit an increment is read again, at worst once for each waiting shard. The memory is the limit, one log of each shard and four cached increments.

**Tests.** `TestReplayOfSkewedLogsLosesNothingAtItsMemoryLimit`.
