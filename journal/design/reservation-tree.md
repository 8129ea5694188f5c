# One tree of reservations

**Problem.** About 14 limiters beside `admission` each had their own sharing, queue and eviction rule, and three counted holders where memory depends on bytes.
[Feeds](../bugs/unread-feeds-hold-large-records.md) and [large moves](../bugs/large-moves-exceed-memory-limit.md) took nodes to two to seven times `--memory-limit`, and
[a slow move failed unrelated ones](../bugs/slow-shard-holds-move-queue.md).

**Design.** Package `reservation` has one sharing rule (`Limit`), one count by class, credential and caller (`Usage`), and one fair queue with one eviction rule (`Class`).
Routers and leaders keep a `Usage` under the mutex that a call takes anyway, so the commit path has no new lock. The node's level is only the fixed division into classes:
borrowing between them would let a feed delay a renewal. It replaced `FeedTable`, the feed permits, `pausedStreamTable`, `sessionCallTable`, `largeMoveQueue`,
`SessionSlots`, `CredentialUsage` and the proposer's own counts.

Two earlier rules stay, as options. The oldest holder of feed memory has 2 minutes, since slow readers could otherwise evict each other for ever.
The 32 feeds are preemptible, since a feed never ends by itself.

**Feeds** reserve an estimate before they fetch a large record or decode one above 64 KiB. A reservation is capped at a third of the class, so that one stalled or slow
reader stops neither its own credential nor another. JSON is now encoded 256 effects at a time. The two changes were not measured apart.

**Moves.** A refusal reports the size at which the evaluation stopped. The gateway reserves the next of 256 KiB, 2 MiB or the whole shard on each shard's leader, in slot order,
and the shards enforce that size. A waiting move holds no item and all use one order, which [the livelocked attempt](../bugs/large-move-budget.md) lacked. Options not built:

- The exact size needs an evaluation of up to 20,000 items for each refusal, which breaks the bound on an entry's time. It would still be only one shard's size.
- A step between 2 MiB and the whole shard makes the largest moves wait in the slow queue twice within one timeout.
- One queue for the cluster serializes unrelated shards, and fails with its leader.
- A queue on the actor's shard alone leaves the other shards without a bound.

**A wrong guess.** The concurrency was taken for the whole cause. But the old code peaked at 1,597 and 1,671 MiB with all moves through one node, one at a time. A heap profile showed about
120 MB for each replica in scratch space that one move had grown: the history's two buffers, the vote's payload, the effects, and free plans. Those are now freed.

## Measurements

Node processes with `GOMAXPROCS=2` and three shards, on 32 cores at a load average of 50 to 110. Each figure is one run, and is the highest peak RSS of any node in MiB.
The nodes of the move runs had about 950 MiB before the moves, and those of the 20 MB feed runs 500 MiB.

| Case | Limit | Before | With the queue only | After |
|---|---|---|---|---|
| 24 moves of 22 MB through 3 nodes | 1,024 | 2,071 in 7.0 s | 1,587 in 9.8 s | 1,327 in 10.4 s; 1,428 in 9.5 s |
| The same through 6 nodes | 1,024 | 1,524 in 4.8 s | 1,213 in 10.8 s | 1,342 in 9.2 s |
| 32 unread HTTP feeds of a trade of 19,500 items without attributes | 512 | 894 | | 497; 498 |
| The same with 20 MB, one credential | 512 | 759 | | 716 |
| The same, 8 credentials | 512 | 3,431 | | 759; 639 |
| The same, 8 credentials, all reading | 512 | 3,636 in 13.1 s | | 736 in 9.4 s |

Of 1,000 moves of 80 KB in one batch, 217 and 248 committed before, and the rest got code 201 after 2.5 s. Now all committed, in 1.2 and 0.9 s.
24 clients moved containers of 80 KB to 7 MB for 45 s while a node was killed or paused about every 7 s. Each made progress, the longest move took 23 s with its retries, and `verify` found no violation.

Admitting, selecting and releasing a call on a leader took 123 to 144 ns before, and 142 to 152 ns in the first version. `Usage` then got one hash lookup in place of two. In alternating runs it took
108 to 117 ns against 100 to 126 ns, and with a book 137 to 148 ns against 170 to 206 ns. `BenchmarkForwardCalls` took 633 to 747 ns against 603 to 682 ns, after which `IdentifyLocation` was made inlinable.

**Cost.** Moves above 2 MiB that share a shard run one at a time, so the bursts above took 1.4 to 2 times as long. A refused move takes one more round trip for each shard, and under contention up to four attempts.

**Still above the limit.** During the moves, three profiles had a live heap of 615 to 801 MB. The highest included about 230 MB of a checkpoint's buffers, which store an undecided move as one row.
The rest of the RSS was not profiled, nor were the feeds. By reading, the collector's goal follows the live heap only every 100 ms, and a shard decompresses a large record for each feed to learn its size.

## What is not in the tree

| Limiter | Why |
|---|---|
| The pools and lanes of `admission` | Their counters are atomic and change once for each batch, and their limit adapts to latency. A `Class` would put a shared mutex on every request. |
| `unsentTable` | It evicts from the response pool of `admission`, by connection, because only closing one frees gRPC's messages. It follows the same rule, the largest stalled holder. |
| `QueryLimiter` and the archive's pools | They schedule workers by used time, and hold no memory for a caller. |
| The move and read budgets of a shard | They are part of the state machine, and must be equal on all replicas. |
| Subscriptions of notifications | Two fixed counts. Their output is charged to the response pool. |
| Connections without a token; mint quotas | The first have no credential, and the second are a replicated rate. |

Two known issues remain. [Slow JSON readers](../bugs/slow-readers-hold-response-budget.md) make progress and hold real memory, so no rule that evicts only stalled holders frees it.
A caller that names thousands of locations looks to a leader like thousands of instances of its credential.

**Tests.** Those of the packages `reservation` and `movequeue`, `TestFeedsHoldFewCopiesOfALargeRecord`, `TestShardRunsOneLargeMoveOfAllNodes`, `TestSlowLargeMoveLeavesCapacityToSmallerOnes`,
`TestMoveThatExceedsItsReservationReservesMore`, `TestReservationReplacesTheMoveBudgetOnEveryShard`, `TestReplicasKeepNoCopyOfALargeMove` and `TestOneLocationLeavesCheckoutSlotsToItsCredential`.
