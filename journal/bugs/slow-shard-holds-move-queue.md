# Large moves to a slow shard fail other moves

**Found by** an independent tester (a model) of [the budget for large moves](large-move-budget.md), which caused it.

**Symptom.** Two clients kept moving containers of 2.2 MB to a shard whose links had a delay of 75 ms. Of 200 moves of 80 KB within the healthy shard, through the same node, 35 and 36 committed in two runs.
The others got code 201. Before the budget, all did.

**Cause.** The slow move's reservation takes the healthy shard's whole budget, so every move above 64 KiB enters the node's queue, which runs one move at a time for all shards.

**Why the budget stays.** Without it, a burst of large moves took a node with a limit of 1 GiB to 7.4 GiB, and none of them committed. Code 201 can be retried.

**Failed attempts.** Two prototypes ran on nine node processes with three shards on disjoint nodes, once each, at a load average of 70 to 105 on 32 cores.
Beside the slow moves, three bursts sent 1,000 moves of 80 KB in all, within a healthy shard and between two. The memory is from two runs on three nodes with `--memory-limit 1GiB` and `GOMAXPROCS=3`:
24 concurrent moves of 22 MB through all nodes, from each of three shards to the next. All of those committed.

| Build | Moves of 80 KB with code 201 | Peak RSS of a node, MiB |
|---|---|---|
| Unchanged | 35 | 2,826 and 2,538 |
| A node runs two queued moves at once if their sets of shards differ | 11 | 3,480 and 2,900 |
| A shard's budget omits the reservations of moves that came through a queue | 22 | 2,296 and 3,426 |

Neither removed the failures, and single runs at that load do not show that either reduces them. The first doubles the bound on running moves, and moves from two shards to the slow one would take both positions.
The second changes a rule of the state machine, so it needs a new entry version. By reading, a refused large move still uses the whole budget of its log entry, and smaller moves to the slow shard still hold it.
The unchanged build's peak is well above the 1,535 MiB of [the earlier measurement](large-move-budget.md). That is [a separate issue](large-moves-exceed-memory-limit.md).

**Not tried.** A budget for each peer shard, or a refusal that carries the move's size, so that the node can run small ones concurrently.

**Test.** `TestKnownIssueSlowLargeMoveFailsUnrelatedOnes`.

**Later.** [The tree of reservations](../design/reservation-tree.md) replaced this mechanism, and has the current tests and figures.
