# Full disks and latent damage

## A full disk

A node refused entries below 128 MiB, but a checkpoint or compaction in progress, or another program, could still take the rest. A failed table or history
write then stopped the node, a failed manifest write made Pebble panic, and the node could not start again, because Pebble writes a manifest at every open.
On a full tmpfs, the restart ended with `open machine: ... no space left on device`.

| option | |
|---|---|
| A ballast file that is deleted on the first error (`vfs.OnDiskFull`) | Retries once, so it only postpones the panic. |
| Close the replica and reopen it later | Pebble's `Fatalf` must not return, and runs on Pebble's goroutines. |
| The write waits (chosen, `internal/diskwait`) | No new state in Pebble or the history, which both write in the background. |

Only the state machines get that file system. A snapshot download must fail instead, because its queue also deletes files, and the log has its own retry.
A compaction that waits keeps its partial output. The simulator cannot block a task, so there the node still stops and restarts.

Two runs of `peak --scale 0.05` for 60 s, with all three nodes on one tmpfs that was filled to the last byte twelve times, for about a second each:

| run | writes that waited | checker | unknown outcomes |
|---|---|---|---|
| 3,000 actions/s | none: the threshold always came first | 480,814 checked, no violation | 0 |
| 6,000 actions/s, 10 million items, 256 MiB for each node | at least one, of a checkpoint's table | 863,635 checked, no violation | 0 |

Chance thus seldom reaches the manifest. A test cuts every write of a real store in half instead.

## The scrub

The first plan was to call the existing `ReportCorruption`. But that gives up the replica's vote at once. Two replicas with damage in different
cold pages, which serve every request correctly, would have lost their shard *because* of the scrub. The verification of snapshots already had that flaw: with one
follower wiped, a leader that found a bad page in its export left one vote of three. Both now report latent damage, and the leader releases one replica at a time.

The scrub reads with `O_DIRECT`: a cached page says nothing about the disk, and a pass would evict the working set. It paces by bytes in a file system wrapper,
so it shares the verification code of exports, and holds no lock or reference of the replica.

| cost | |
|---|---|
| scrub with `--scrub-interval 1s`, in `peak --scale 0.25 --stored-scale 0` at 30,000 actions/s | 0.21 of 93.5 CPU seconds in the profiles of three nodes, one run |
| verifying an export's tables, 338 MB from the page cache | 593, 614 and 823 MB/s |
| verifying an export's history, 157 MB from the page cache | 4,801, 5,037 and 5,143 MB/s |

A snapshot is sent at 200 MiB/s, so verifying cached files adds at most a third to its time. Files that are not cached were not timed.
