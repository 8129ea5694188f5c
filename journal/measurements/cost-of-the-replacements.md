# What the replaced mechanisms cost at the full rate

All runs are `meridian bench ... --stored-scale 0` on a 32-core AMD EPYC guest that ran nothing else, with random seeds. Commits in one table alternated. CPU is in µs an action, and latencies in ms.
A run had the checker, and passed it, unless its row says otherwise.

## `peak`

| | commit | CPU | p50 | worst window |
|---|---|---|---|---|
| 60,000/s, 30 s | 6d71639 | 137, 129, 123 | 7.3, 7.2, 7.2 | 17, 69, 16 |
| | a6f365c | 157, 154, 147 | 7.2, 7.2, 7.2 | 16, 15, 39 |
| 240,000/s, 20 s, no checker | 6d71639 | 65, 65, 64 | 11, 12, 13 | 29, 27, 96 |
| | a6f365c | 81, 82, 84 | 19, 17, 19 | 614, 71, 197 |

**One machine no longer holds 240,000/s within 50 ms.** The expectation was 9% more CPU for followers that execute. It is 19% at 60,000/s and 26% at 240,000/s, where the nodes now use 20 of their 24 cores.
The 9% came from runs on six cores at a quarter of the size. A guess, not tested: a follower's execution misses the cache more often in the full world than a delta did.

To separate the causes, a137cbf, which only deletes the deltas, alternated with a6f365c at 240,000/s, under the profiler and without the checker:

| commit | CPU | worst window | share of `executeEntry` |
|---|---|---|---|
| a137cbf | 84, 80, 78 | 129, 138, 49 | 56 to 59% |
| a6f365c | 84, 82, 83 | 995, 260, 157 | 60% |

So the deltas are nearly all of it. Everything else together adds 3.5% to the median, which is inside the range of a137cbf, although the worst window was higher in each pair. In the profiles, taking the digest
has 0.9 to 1.2%, the tree of reservations 1.1 to 1.3%, and making notifications 0.7%. Execution on three replicas is now 60% of the CPU, and is the place to look for speed.

## Failures at 60,000/s, at e41fdf8

The host took CPU from the guest during these runs. The last column is the time that its virtual CPUs waited, over the whole invocation, which for e41fdf8 included a second workload.

| | commit | worst window | players had their items, s | longest stall | CPU wait, s |
|---|---|---|---|---|---|
| `rack-loss`, 40 s | 6d71639 | 3,047; 89; 346 | 4.0, 1.4, 2.2 | 206, 89, 228 | 1,144; 126; 551 |
| | e41fdf8 | 5,898; 1,303; 151 | 10.3, 1.4, 1.7 | 2,134; 225; 106 | 903; 1,344; 225 |
| `frozen-instance`, one run | e41fdf8 | 4,325 | 0.22 | 1,627 | 1,344 |
| `market-crash`, 40 s, one run | e41fdf8 | 24 | | 6 | 903 |

No run had an unknown outcome or a lost session, and none of the frozen instance's 859 stale attempts committed. The latencies of `rack-loss` and `frozen-instance` say more about the host than about the code.

## New features at 60,000/s

| | commit | result |
|---|---|---|
| `rolling-restart`, 60 s | d45fcb4 | Worst window 24, 22 and 25; no election, lost session or unanswered call |
| `peak --with-notifications`, 30 s | 1b7c314 | Notification p99 71 in each of three runs, with no gap; worst window of the actions 15, 15 and 14 |
| `market-crash --with-notifications`, 40 s, one run | e41fdf8 | Notification p99 71, with no gap; worst window of the actions 18 |

## On the released commit

Three alternating runs each, 6d71639 against 3ff4562:

| measure | 6d71639 | 3ff4562 |
|---|---|---|
| `rack-loss`: reclaim, s | 1.4, 1.2, 1.4 | 1.3, 1.7, 1.2 |
| `rack-loss`: worst window, ms | 105, 96, 84 | 113, 114, 175 |

`peak` on 3ff4562 took 151, 150 and 146 µs an action without notifications, and 158, 156 and 151 with them, at a notification p99 of 71 to 72 ms.

## After the rounds and the faster execution

`peak --rate 240000 --stored-scale 0 --duration 20s --skip-verification` on 32 cores, three runs of each commit, alternately:

| Commit | CPU, µs an action | Worst window, ms |
|---|---|---|
| 6d71639 | 73, 67, 66 | 44, 34, 36 |
| ad0d759 | 79, 77, 77 | 203, 37, 1,442 |

The median CPU is still 15% above 6d71639's, and two of three runs miss 50 ms. The slow windows of these runs were not analyzed.
