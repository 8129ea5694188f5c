# A consistent cut for backups

## The problem

Checkpoints taken at different instants do not form a cluster state. If one shard's checkpoint has received a message that its
peer's has not yet sent, the restored peer sends another message under that number, and it is dropped as a duplicate. If a checkpoint
has an acknowledgement from after its peer's checkpoint, the message is in neither. Either way money is lost or doubled.

## Options

Only the last was built. The others were rejected on these grounds.

| option | cost |
|---|---|
| Replay the feed up to one timestamp | A second implementation of every effect on rows, and a restore time that grows with the age of the game. |
| Chandy-Lamport markers | An epoch in every packet and in the replicated state. A shard must checkpoint at the exact entry at which a marker arrives, so it stalls if another checkpoint is in progress. |
| A checkpoint plus the following log entries, cut afterwards | No pause, but the channel counts of every entry must be recorded, and a restore must replay. |
| **Pause the channels while all shards begin a checkpoint** | Cross-shard transactions wait for one round trip. |

Beginning a checkpoint takes about a millisecond, and the wait for an earlier one is moved to a step before the pause. The pause is
the leader's own state, so it needs no log entry and no format change, and it ends by itself after 200 ms, below the 500 ms at which
peers count as silent.

Timing is not trusted. Each cut reports its channel counts, and the backup is valid exactly if
`acknowledged <= peer's received <= queued` holds for every channel. A change of leader or a slow operator machine therefore causes a
retry, not a wrong backup. Undecided transactions need no special handling: they are in the checkpoints and the outboxes, and the
restored shards finish them as after any restart.

## Restore

The restored replicas start a new Raft log on the old rows, as if those were the genesis. Revoking sessions only at each location's own
shard would have left old leases usable elsewhere until the revocation arrived, and for as long as that shard had no leader. So every
shard also fences all sessions that it knows, in its first entry.

Sealing a cluster in the gateways, through the topology, would be simpler. But a gateway with an old topology would go on accepting
actions, so sealing is an entry in each shard's log instead. The refusal has a code of an unknown outcome, because the request may be a
retry of one that committed.

## Under load

One run at 60,000 actions/s had the feed, the archive, a backup and an audit active, on a machine with a load average of 50 to 77
from other jobs. The cut took 1.3 ms, and p99 was 32 to 42 ms in the seconds of the backup. From one to four seconds after its end, p99
rose to 778 ms. The cause was not found: the deletion of the exported files and the other jobs are both candidates. Seconds with
no operation in progress reached 169 ms, so this run does not show whether p99 stays below 50 ms.

Later runs on an idle machine found two causes of slow seconds, both processor time: see [other-paths.md](../measurements/other-paths.md#backups-under-load).
