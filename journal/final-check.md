# The final check

The checks had passed on earlier commits, and recovery code changed until the end. This entry lists the promises afresh and
repeats the checks on commit `6062c64`. It was done from the docs, the CLI and the checker's tests, without reading the ledger's
implementation. **No run found a violation. Several latency targets are missed.**

## What is promised, and what checks it

| Promise | Check | Repeated here |
|---|---|---|
| 1. An acknowledged action survives the loss of a minority | The checker's `durability` after kills and wiped disks | Yes |
| 1. ... and a power loss | The simulator; the runs in [scale.md](../docs/scale.md) | The simulator only |
| 1. A request ID takes effect at most once | `at-most-once`; dropped replies in `internal/acceptance` | Yes |
| 2. One owner, conserved totals, no item in two places in a read | `single-ownership`, `conservation`, `serial-order`; the audit | Yes |
| 3. One serial order, linearizable reads, players see their own actions | `serial-order`, `real-time-order` | Yes |
| 4. No commit under a superseded lease | `fencing`; `stale_commit_count` of `frozen-instance` | Yes |
| 5. A shard without a majority refuses writes and never forks | `quorum-loss`; the minority test below; `durability` | Yes |
| 5. Live play continues | `background_committed_fraction`, `lost_session_count` | Yes |
| Price-time priority and fees; a history and feed with no gap or repeat | `matching`, `history` | Yes |
| A node with an empty, old or corrupt disk catches up before it votes | The simulator; wiped disks in the contended traffic | Yes |
| A split loses nothing | The contended traffic; the simulator | Yes |
| Bad input gets a clear error and changes nothing | `internal/acceptance`; the tests of `internal/command` | The first only |
| A backup is one cut, and a restore fences the old cluster | The tests of `internal/backup` | No |
| An archived request ID still deduplicates | The tests of `internal/archive` | No |
| Roles, revocation and quotas hold; a ticket applies once | The tests of `internal/gateway`, `internal/auth` and `cmd/meridian` | No |
| Overload keeps memory bounded | `overload`; [overload.md](overload.md) | No |

[guarantees.md](../docs/guarantees.md) had omitted three things, and now states them: the operator errors that void the promises,
that SIGKILL cannot find a missing `fsync`, and that the checker does not know when a shard lacks a majority.

## Faults at 60,000 actions/s

`meridian bench WORKLOAD --stored-scale 0 --duration 40s --json`, once each: 3,000 instances, 400,000 players and 48 million
items. The 40 s shorten the faults to a third. The 32-core AMD EPYC guest also ran the other checks below and CI, at load averages
up to 43, so the latencies are noisy. Every run had 0 violations, 0 unanswered actions, 0 unknown outcomes, 0 lost sessions and a
passing audit, and every background action committed.

| Workload | Seed | Checked | Committed/s | p99 | Background p99 | Result |
|---|---|---|---|---|---|---|
| `machine-loss` | 557754279 | 7,024,287 | 59,990 | 387 ms | 138 ms | No leader for 0.27 s after the kill, 0.47 s after the pause and 0.37 s after the cut-off |
| `rack-loss` | 1580866243 | 7,097,241 | 59,695 | 105 ms | 64 ms | All 47,872 players had their items back in 1.6 s; 74 actions needed `resolve_request` |
| `quorum-loss` | 2398352738 | 7,057,860 | 58,243 | 23 s | 87 ms | In a 10 s outage, 6 of 12 shards committed nothing for 10.3 to 10.4 s |
| `cluster-restart` | 2121748692 | 7,025,071 | 59,989 | 8.1 s | 2.8 s | Longest stall 6.7 s; normal 11 s after the kill |
| `frozen-instance` | 2076179200 | 7,026,311 | 59,979 | 20 ms | 20 ms | 422 stale attempts, none committed; all 9,727 items reclaimed in 0.25 s |

**`quorum-loss` misses "normal within 5 s of the return".** Its backlog had not cleared when the run ended, 16 s after the return.
Before the SDK paced its retries, the backlog cleared in 8 s, but the background p99 was 4.2 s (see the earlier runs).

## Other checks

| Command | Result |
|---|---|
| `go test ./internal/checker -run Contended -traffic-rounds 12 -traffic-replicas 3` | 77,752 checked, with 28,767 rejections and 190 unknown outcomes (11 committed); 0 violations |
| The same with `-traffic-replicas 5` | 74,011 checked, with 27,321 rejections and 166 unknown outcomes (15 committed); 0 violations |
| `go test ./internal/checker -run Corruption` | Passes: the checker names each corruption |
| `go test ./internal/acceptance` | Passes |
| `go run ./cmd/simulator run --first-seed 7000001 --seed-count 1000 --workers 4` | 0 failures in 60 million events |

Twelve rounds inject each of these twice: a kill, a pause, a cut-off, a reboot, a wiped disk, and a split with a restart of all nodes.

The checker does not test that a minority refuses, so that was done with `curl` on three nodes, each of which led one shard.
With each node in turn as the minority:

1. Mint into 12 accounts, and stop the other two nodes with SIGSTOP.
2. Send 12 more mints and 12 reads to the remaining node at once. All 36 mints and 36 reads got a 2xx code: `NO_QUORUM`,
   `UNAVAILABLE` or `DEADLINE_EXCEEDED`.
3. Kill all three, start the other two, and resolve the 12 IDs. All were closed.
4. Start the third and repeat every request. The closed IDs stayed closed, the acknowledged ones succeeded, and each balance
   counted exactly the acknowledged mints. The audit passed.

## Earlier runs, which were worse

All at 60,000 actions/s with `--stored-scale 0`, and with 0 violations and 0 unknown outcomes.

| Commit | Run | Load average | Result |
|---|---|---|---|
| `46b3d45` | `cluster-restart`, 60 s | 125 to 134 | 40,193/s; p99 44 s, and up to 7 s before the fault; stall 12.5 s; 18 unanswered actions; 3 sessions lost |
| `46b3d45` | `frozen-instance`, 60 s | 87 to 134 | 59,972/s; p99 3.2 s; 514 stale attempts, none committed; 9,761 items reclaimed in 0.47 s |
| `46b3d45` | `peak --with-operations`, 60 s | Falling from 87 to 39 | 59,985/s; **p99 103 ms, above the 50 ms target**; feed lag at most 416 ms; a backup of 1,417 MiB in 25 s |
| `3e575a3` | `quorum-loss`, 40 s | 22 to 36 | 59,988/s; p99 14 s; background p99 4.2 s |

The contended traffic and the minority test also passed on `3e575a3`.

## Review of a replaced test

A separate run on 16 load machines reported 7,290 violations. The ten that it printed were of `real-time-order`, by 101 to 108 ms,
between two workers whose clocks were then measured 158 ms apart, with a `--clock-error` of 100 ms. That difference explains those ten.
The record is gone and the others were never seen, so **that run is inconclusive, not a pass**.

Its replacement keeps the workload and the seed, synchronizes the clocks to 1 ms, and uses `--clock-error 50ms`. That is stricter:
it finds an inversion above about 51 ms. Shorter ones remain invisible between machines, though not in the runs above, which have one
clock. The new guard in `internal/bench/clocks.go` finds only a provable difference at the start, and no later drift. This review
covers the method; the two runs were not repeated here.

## After the last fix

Snapshot verification (a2d3fd2) came after this check. Two workloads were run again with it, by its author and with the same checker, at 60,000 actions/s for 40 s
with `--stored-scale 0`. `rack-loss`: 7,104,318 records, players back in 1.2 s, background p99 25 ms. `machine-loss`: 7,023,598 records, longest stall
490 ms. Neither had a violation, an unknown outcome or a lost session.
