# Nodes store the positions of a backup's log readers

**Problem.** A node kept a reader's position only in memory. If the nodes restarted while the backup was down, their next checkpoints released the entries that it lacked. Found by reading,
and then reproduced with real processes: after a restart of three nodes and 100 MiB of log, 6d71639 logged a gap. With the change the backup continued.

| Option | |
|---|---|
| A record in each node's write-ahead log (chosen) | The backup already sends its position to every node, and a new replica inherits the readers of its peers. Only durability was missing. |
| State of the topology group | A proposal every second, or a stale position; and a node would need that group before its first truncation. |
| An entry in each shard's log | An idle shard would log for ever, and each entry would itself be backed up. |

The record is written when the set of readers changes, and with each truncation. A stale position only keeps more. The deadline is not stored: a restart gives each reader a full hour.

**Cost.** A few bytes for each shard at each truncation. The entries of a removed replica are still kept only until its node stops.

**Test.** `TestRestartedReplicasKeepEntriesForTheirReader`.
