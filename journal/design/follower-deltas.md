# Followers that execute, or followers that apply the leader's changes

The deltas were later deleted: see [replica-digests.md](replica-digests.md).

## The problem

Applying the log was 37 to 39% of the nodes' CPU in `peak`, and two thirds of that was followers repeating the leader's work.
Better prefetching took off a tenth. Callgrind then counted about 30,000 instructions an action on each replica, with no function
above 4% ([apply-path.md](apply-path.md)). Only doing less could halve that.

## Options

| option | |
|---|---|
| Every replica executes | Built; it remains the fallback, so no commit removes it. |
| The leader executes before it proposes, and logs effects instead of commands | Not built. The leader would need to undo uncommitted state, and the log would hold at least the 275 bytes of changes an action against 204 of inputs, plus the messages and reservations. |
| The leader logs its changes after the commands | Not built. The log would grow from 204 to about 610 bytes an action, on the path of every sync. |
| Followers only copy the leader's checkpoints | Not built. A new leader would first execute up to 30 s of log, on cold accounts. |
| **The leader sends its changes outside the log** (732ce8c) | Chosen. The log is unchanged, and a lost delta costs only CPU. |

My first estimate was that effects would save a follower a quarter at most: only evaluation, since it still had to keep queues, reservations and
outboxes for a failover. That was wrong. A fragment lives for about 20 ms, so most come and go within 100 ms. A delta has only those that are
pending at its end, in the checkpoint's encoding, and a follower does not even decode them unless it next executes an entry.

| state | in a delta | why |
|---|---|---|
| Items and indexes | Each insertion, replacement, deletion and mark, recorded in the page tree | No rule of the economy can forget to record a change there. |
| An account's other fields | Their values after each commit | The same. |
| Accounts that the leader loaded | Their rows | A login costs the followers no read. |
| History | Encoded records with their index keys | Encoding was most of its cost. |
| Books | The decided commands, which the follower repeats | Matching costs little beside changing the lists. |

## Measured

A 32-core AMD EPYC guest that other jobs were using. First, one node's recorded entries were replayed on one thread, as in
[apply-path.md](apply-path.md), one run each. Times are µs an action, for one replica. The followers' rows equalled the leader's afterwards.

| workload | execute | execute, record and encode the delta | apply the delta | three replicas | log bytes | delta bytes (without the protocol state) |
|---|---|---|---|---|---|---|
| `peak` | 11.4 | 13.8 | 3.0 | 34.1, then 19.8 | 204 | 404 (275) |
| `transfers` | 5.8 | 7.4 | 0.6 | 17.3, then 8.6 | 190 | 273 (150) |
| `hot-book` | 4.1 | 5.3 | 0.6 | 12.4, then 6.6 | 173 | 348 (182) |

Then real runs, alternately, with three nodes on six cores: `meridian bench WORKLOAD --rate N --duration 10s --skip-verification
--profile-dir DIR`, with `--scale 0.25 --stored-scale 0 --node-argument=--memory-limit=1GiB`, or only `--scale 0.5` for `transfers`.
"Apply" is the profiles' time under `executeEntry`, `sendDeltaIfDue` and `applyDelta`, over three replicas.

| workload | followers | apply, µs | CPU, µs an action | p99, ms |
|---|---|---|---|---|
| `peak`, 45,000/s | execute | 31.2, 34.6, 31.2 | 119, 126, 121 | 50, 115, 80 |
| | deltas | 20.6, 20.9, 22.5 | 111, 113, 112 | 49, 71, 66 |
| `transfers`, 150,000/s | execute | 13.9 | 36 | 3,129; saturated at 136,000/s |
| | deltas | 7.6 | 30 | 135 |
| `hot-wallet`, 60,000/s | execute | 20.7 | 77 | 160 |
| | deltas | 9.2 | 69 | 52 |

The profiles hold only two thirds of the CPU time that the kernel reports, so compare within a column. Apply's share of them fell from 39% to 28%.
The rows of `transfers` and `hot-wallet` predate the handoff of credits.

The first two pairs of `peak`, at 30,000/s with the default 4 GiB, showed a loss: 151 and 154 µs with deltas against 145 and 150, and a p99 of
41 and 49 ms against 32 and 35. In both runs with deltas the heap goal rose during the timed seconds, and making that memory resident cost 12 and 21 µs an
action. That happens once in a process. A memory limit in proportion to the scale avoids it.

## What it costs

- **The leader does a fifth to a quarter more.** That lowers the ceiling of a single shard, although a node has more CPU left.
- **400 bytes an action to each follower**, half as much again as all other traffic.
- **Followers no longer compute their state independently.** A leader whose memory is silently wrong now passes the error on. A follower checks
  only that each changed record is present or absent as expected. If not, its node stops and replays its own log at the next start. Calling that corruption
  would have made both followers discard their disks at once.
- **A new leader first executes the entries since the last delta**, about 100 ms of them. Followers already applied up to 100 ms late. In two verified runs of
  `machine-loss --scale 0.25`, at 15,000 and 30,000 actions/s, shards had no leader for at most 76 ms after the kill, and the p99 during that outage was 101 and 131 ms.
- **A second way to change the state.** The simulator compares all replicas' rows and history after each seed, and four planted bugs are in this path.

I assumed that deltas would be harmless for imports. An import's delta is no smaller than its entry and slower to apply, so with the default world
the followers fell behind, their checkpoints starved, and a node reached 9.9 GB. My runs had used small worlds. Entries with bulk calls are now executed.
