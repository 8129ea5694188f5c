# Replication: one log and one loop for all groups

## Problem

A node holds a dozen Raft groups or more. With a log, a goroutine and a connection for each, the fixed costs
multiply: an `fdatasync` takes 0.23 ms and 125 µs of CPU on a pre-written file, and 1.9 ms when 48 files sync at
once. The whole core must also run on one thread from one seed, and a failed leader may stall its shard for
300 ms at most. `journal/design/recovery.md` covers old disks, and `journal/design/batching.md` the pacing of entries.

## The log

**One frame for each sync, written only after the previous one is durable.** Only the last frame can then be
torn, so an invalid frame with a later one after it is corruption, and one without is a torn write. Keeping
several syncs in flight would save up to one sync of latency, but would blur that distinction, and dropping a
corrupt tail as if it were torn loses acknowledged entries. Damage to the very last frame still looks like a torn
write. The position in shared memory catches it after a crash, and the suspect protocol after a reboot.

**Recycling is a rename.** The checksum of a frame header is seeded with the segment's number and a random salt,
so a renamed file's old frames are invalid without a write. The salt also keeps a request's bytes from ever
passing as a frame. Frames are aligned to 512 bytes, not 4 KiB: at 3,000 syncs a second, 4 KiB would fill 12 MB/s.

`BenchmarkAppend`, one append and its sync, on a 32-core guest under other load: 0.28 ms for 1 KiB, 0.23 ms for
64 KiB, and 1.04 ms (1.0 GB/s) for 1 MiB.

## Using the library without its clock or its blocking calls

| need | what the library does | what the host does |
|---|---|---|
| replay from a seed | draws election timeouts from `crypto/rand` in `Tick` | never calls `Tick`; steps `MsgBeat`, `MsgHup`, `MsgCheckQuorum` and `MsgForgetLeader` from its own timer |
| bounded memory | reads old entries synchronously through `Storage.Entries` | returns placeholders of the right size, and reads the data on another queue |
| few messages | follows each commit with an empty append, which is answered: 8 messages an entry | lets one empty append through in each tick: 4 messages |
| cheap reads | `ReadIndex` sends a heartbeat to everybody, and each response can resend a probing append | its own round, sent only to the voters that completed the last one |
| snapshots of many files | expects the state in one message | pulls a directory in chunks, then restarts the replica on it |

Keeping every retained entry in memory was rejected by arithmetic: at the goal rate a node logs over 100 MB/s, so
a follower that restarts for 10 s would cost a gigabyte, or else a snapshot with all its history. Returning
`ErrCompacted` for evicted entries and loading them afterwards works for followers, but the library panics on it
for entries to apply. Placeholders serve both.

## Elections

A fixed timeout must choose between a short stall and spurious elections on a busy machine. The timeout here is
three times the longest recent gap between heartbeats or ticks, from 250 to 750 ms. Random campaign delays would
add to every failover, so all followers campaign at once, and a pre-candidate yields to a longer log or a higher rank.

Longest time until another replica accepts proposals, in simulated time (`TestFailoverTime`, 3 and 5 replicas, 6 seeds):

| leader | killed | closed | paused | cut off | full disk | hung disk | receives nothing |
|---|---|---|---|---|---|---|---|
| ms | 7 | 10 | 243 | 243 | 95 | 305 | 761 |

The first run on real processes (`machine-loss`, 60,000 actions/s, a machine under other load) gave 0.36 s for a
paused leader and 0.25 s for one that was cut off, but 0.62 s for a killed one. The election itself took 18 ms.
It began 0.55 s after the signal. The likely cause is that Linux frees a process's memory, here 3 GB in small
pages, before it closes its sockets. Later, with huge pages, a quiet 8-core guest at 15,000 actions/s gave 0.08 s
for a kill, 0.30 s for a pause and 0.26 s for a cut. Ten minutes there without faults had no change of leader.

A hung disk cannot be told from a stall of a disk that all local nodes share by the age of a write alone, and
moving leaders in such a stall only adds to it. The leader therefore also needs a follower that has applied more.

## Membership

The first plan had the topology name each new replica. But a node with an old disk would then create an ID a second
time. Now the leader invites a node, and the node draws the ID. As a side effect, a wiped node is repaired while the
topology group is down, and the topology stores only nodes.

## What the simulator found

The first version had no safety violation in 4,000 seeds, but 37 of them never became healthy again.

| bug | seeds | fix |
|---|---|---|
| The replacement of a lost voter was promoted before that voter was removed. One node then held two of four voters, and its next disk fault stopped the group for good. | 35 of 4,000 | remove first, then promote |
| A removed replica deleted itself as soon as it learned of the commit. After a power loss the others had not stored that commit index, and probed the deleted replica for ever. | 2 of 4,000 | delete only after an entry appended after the change has committed |
| A snapshot request in the same `Ready` as the election was lost when the leader reset its state, and the follower never caught up. | 1 of 10,000 | keep it |
| That request was itself needless: the library answers a stale term with an acknowledgement of index 0, which a leader of the new term takes for an empty log. | the same | drop that message |

Three planted bugs (no suspect mark, no floor, no comparison with the recorded position) each fail
`TestForgetfulReplicasElectNoLaggingLeader`.

## Repeated probes

In [power-loss.md](../measurements/power-loss.md), shards with a leader and a majority committed nothing for minutes. Each had logged its barrier and three more entries, which first suggested
a hung apply queue, and then an entry too large to send. Both were wrong. The stalled groups were exactly those whose leader had a longer log than its followers.

The library repeats a probe, with up to 512 KiB of entries, for each heartbeat response. After a reboot those entries are read from the log, on one queue for the node.
Once a read takes longer than a heartbeat interval, the copies accumulate, and every later append of those members waits behind them. The simulator charges nothing
for bytes, so its seeds did not show it.

| Option | |
|---|---|
| Never send entries in a probe | Not built: each new leader would need another round trip |
| Repeat the entries only after some append response | Not built: stale responses arrive at the rate of heartbeats too |
| **Send a repeated probe without entries** | A follower whose sync takes 1 s gets 1 copy instead of 40. A lost probe costs one more round trip |

The same flood may explain the stalls of 24 and 73 s after power losses on separate machines. That was not tested.

`meridian status` called the cluster available throughout, because every shard had a leader. It still does not report a leader that commits nothing.
