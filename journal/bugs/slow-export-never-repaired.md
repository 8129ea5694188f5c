# A damaged replica declined every snapshot whose export was slow

## Symptom

It was suspected from reading, for a replica whose machine has failed. `TestSnapshotRepairsAReplicaIfEveryExportIsSlow` confirms it, and for latent damage too: under load, with exports of 1.5 s and a small log, the replica
answered five snapshots in a row as done, installed none, and stayed damaged. Nothing was lost, but the shard kept one replica less with an intact state.

## Cause

A damaged replica keeps its log and its vote, so it can install a snapshot only while its log has the snapshot's last entry. It kept that entry from the start of the download. During the export, which verifies
every file, it knew of no snapshot and truncated as usual. With latent damage that follows each checkpoint, every 15 to 45 s. Without a machine, it happens each time that the node has logged 2 GiB.
The test of a repair under load had a slow download, but an export that took no time.

## Fix

Followers already keep their log from the leader's `replicatedIndex` on, which each heartbeat carries. The leader now holds that index at the checkpoint of each snapshot in progress. No message changes, and a follower
of an earlier release obeys it.

That alone repaired the failed replica. One with latent damage still had the bound for a member that lags, 4 GiB, which the test's export exceeds in proportion. It now has the 16 GiB of a replica without a machine, and of a leader that sends a snapshot.

| Option | Why not |
|---|---|
| Discard the log and install the snapshot | The replica has acknowledged those entries, and may be part of their only quorum |
| A damaged replica never truncates | One that nobody can repair would fill its disk |
| A message that announces the export | It needs a cluster version |

The intact followers keep the same entries during a repair, up to their 4 GiB. An export during which the damaged node logs over 16 GiB is still declined, as a member that lags so far never catches up.
