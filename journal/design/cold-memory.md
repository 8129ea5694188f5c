# Cold memory

**Problem.** A request of 3 KB could pin 25 MB on every replica ([accounts](../bugs/small-requests-exceed-memory-limit.md), [books](../bugs/small-books-exceed-memory-limit.md)). The limit applied only to clean rows.
The target was 1.25 times `--memory-limit` on every node, with other credentials' players within 100 ms.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A deterministic budget of loaded bytes, with code 201 | It must be equal on all replicas, so it cannot follow a node's limit or what is resident. It bounds an entry, and not the changes between checkpoints |
| Split the last page of items by bytes | It also ends the rewriting of 100 KB for a deposit. But it changes the digests, so it needs a new entry version, and the first deposit to each existing account would still pin the whole row |
| Only slow the source | The cost appears several rounds after the admission, on other shards. The first 32 requests would pin 800 MB |
| Leave an unchanged large page in the store (chosen) | No format or result changes, and it works on existing data. Loading the page for the checkpoint would fill the batch instead, so the batch holds a patch, which the commit merges with the stored row |
| Count what only a checkpoint pins, and slow its source (chosen) | It covers what does change: items, books and imports |

## Design

[limits.md](../../docs/limits.md#changes-of-offline-state) has the thresholds. The reasons:

- **Only cold changes count.** Online players are always dirty and stay resident anyway, so counting them would make checkpoints continuous. The same holds for a service's busy accounts, so a row that changed in the previous interval is exempt.
  Both remain under the earlier rule for all changes, which now includes the expected batch.
- **Checkpoints start at 30%,** because the batch can be as large again, and the next changes need room meanwhile. Before, an import stopped for the whole of each checkpoint.
- **A call without a session is deferred, not refused.** It stays in the leader's count of queued bytes, so the existing rule for a standing queue refuses its credential first. Players' actions of 16 KiB or more are no longer held back with the imports.
- **Wide calls have a window.** Without it, a burst is admitted before its first load. A call that waits for a stalled shard leaves the window, or it would delay calls that do not need that shard.
- **The other actions without a session have a second window.** I first left them to the size of an entry. An independent tester (a model) then sent 4,000 mints of one item in 20 batches, which were all logged before the first had pinned anything: 690 to 950 MiB, and 371 and 401 MiB with the window.
- **The last level holds packets too.** A leader sees only its own node, so in a large cluster nothing else stops the coordinators on other nodes.
- **A follower saves its own checkpoint.** The host's comes after all dispatched entries. A checkpoint ahead of the host's index already existed for splits and backups.
- **Go's memory limit is a sixth above the heap goal.** The goal follows the live heap only every 100 ms, and a jump in between was multiplied by up to five. A limit below 512 MiB also leaves 64 MiB for the program's code.

## Measurements

Three nodes with `GOMAXPROCS=2` and 256 MiB, on a shared machine. The peak is the highest RSS of any node, including 51 MiB of the binary. The bystander is an instance that pays between its online players every 10 ms, and the figure is its slowest call.
Those runs had their files in memory unless marked *disk*. Each figure is one run.

| Load | Before: MiB, ms | After: MiB | After: ms |
|---|---|---|---|
| Deposits to 6,000 accounts of 100 KB, 200 in each of 32 concurrent requests | 1,399, 428 (disk) | 279, 277, 288 | 57, 53 |
| Reads of their wallets | 770 (the tester's) | 279, 282 | 33 |
| Reads of one item of each | | 281 | 78 |
| A new item for each | 1,310, 504 | **334, 327, 347** | **148, 179** |
| One order in each of 300,000 books | 838, 62 | 302, 299, 297 | 61, 57 |
| A read of each after a restart | | 282, 278 | Not measured |

A last run of the four scripts, at e16c57cc, peaked at 292, 289, 305 and 270 MiB. The first build had neither the 64 MiB nor a strict window, and ran on disk: 316 MiB and 106 ms for the deposits, 378 MiB and 368 ms for the items, and 308 MiB and 199 ms for the books. The parts of that commit were not measured separately.
The deposits took 1.1 to 1.2 s instead of 1.4 s. **New items took 7 to 8 s instead of 2.4 s**, since their 1.8 GB are now written meanwhile.

| A follower that is stopped during the load, and then resumed | Without its own checkpoints | With them |
|---|---|---|
| A new item for each account | 1,257 MiB | 327 MiB (343 on another node) |
| The books | 788 MiB | **379 MiB** |

| Large transactions | Limit | Before | After |
|---|---|---|---|
| 24 moves of 22 MB | 1,024 | 1,325 in 14 s | 1,236 in 18 s; **1,312** in 22 s |
| 32 feeds of a 20 MB move | 512 | 710 in 12 s | 572 in 17 s; 584 in 18 s |
| The same, unread | 512 | 720 | 630; 572 |

Those ran at load averages of 35 to 60, and the first runs after the change also took heap profiles, so their times say little.

## Cost elsewhere

Alternating runs before and after, with three nodes on 8 cores of a busy machine and their files in memory. No difference exceeds the noise, and no run on a quiet machine was made.

| Run | Before | After |
|---|---|---|
| `peak --scale 0.25 --stored-scale 2 --rate 60000` with 2 GiB: µs an action, and p99 in ms | 86.2, 20; 85.1, 18 | 91.6, 21; 84.8, 19 |
| Its import, s | 25.0; 18.9 | 21.4; 26.1 |
| An import of 80 million items with 2 GiB, s | 18.3; 16.5; 26.1 | 17.8; 27.3; 23.5 |
| `transfers --rate 150000`: µs an action | 28.5; 30.2 | 27.6; 27.4 |
| The same around the narrow window, with other commits between | 31.7; 29.7 | 27.8; 26.6 |
| Likewise with `--rate 100000 --round-trip 30ms`: p50 in ms | 143 | 133 |

## Checks

Simulated seeds ran in a build in which every page is large, two accounts are wide and the pool's minimum is 4 KiB. The first 300 found [a bug](../bugs/small-requests-exceed-memory-limit.md). After its fix 400 passed, and 150 more with the narrow window, with about 130 own checkpoints and 40 pauses a seed.
`rolling-restart --scale 0.05 --stored-scale 4 --rate 3000` with 128 MiB passed the checker.

## What stands in the way

- One request can change 256 pages of 260 KiB, and each leader starts one. That is the remaining 1.3 times at 256 MiB, and the bystander's 180 ms. Only smaller pages avoid it.
- A window follows the recent average, so a busy service with small accounts opens it for a burst on large ones. Transactions with a session [got one later](../bugs/players-deposits-had-no-window.md).
- A deposit still reads and rewrites the whole row.
- The moves' live heap was 460 to 590 MB in seven profiles of one node, two thirds of it resident pages. The peaks between the profiles were not explained.
- The history's memtables, the logs' caches and the connections' buffers are in no budget. With 12 shards they took about 150 MB, so a limit below 1 GiB does not hold under `peak`.
- [Credentials](../bugs/large-credentials-in-one-frame.md#memory-after-a-restore) are in no budget either.
