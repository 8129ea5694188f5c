# Topology: membership, placement and splits

## The problem

Something has to know the nodes, decide where replicas go, and tell everybody. It must not be on the path of an action, its cost for
each node must not grow with the cluster, and none of its decisions may be able to lose data, whatever it wrongly believes about
who is alive.

## Decisions

**The controller names nodes; it does not change Raft groups.** The alternative was a controller that issues "add learner",
"promote" and "remove" steps, and stores the progress of each. That needs recovery code for every step after a change of controller.
Instead a group's record holds only the nodes that should have its voters, and the group's own leader takes the steps. A wrong
placement costs a needless copy at worst. A wiped or corrupt replica is replaced without the topology group.

**A log entry is the changed records.** Every record carries the version of its last change, so one function both applies a log entry
and updates a node's cache, and "what changed since version v" needs no history. All validation is in the leader, which has one
change in the log at a time and batches the requests that arrive meanwhile.

**Reports go to one leader, not by gossip.** The report interval grows with the cluster (300 ms up to 399 nodes, 1 s at 1,000).
docs/deployment.md has the counts: the median node's are flat from 10 to 1,000 nodes. One planning pass over 1,000 nodes and 1,000
shards took 6.3 ms (`BenchmarkPlan`, on a busy 32-core machine) of each 100 ms tick, so nothing incremental was built.

**Status polls the nodes.** The first plan was to serve the controller's view. That view is up to 2 s old, so a wait for health right
after a kill would succeed at once, and it does not exist in the case that needs it most: all machines rebooted, one is lost, and the topology
group is as suspect as the shards. The poll costs one message for each node, and only when somebody asks.

**Equal loads are broken by node ID.** The same sets of three nodes then recur. With 48 nodes and 192 shards each node shares shards
with 2 others, and with 1,000 nodes and 1,000 shards with at most 6. Random placement would give about 20 at 48 nodes. The price is that
a dead node's replicas are copied from few peers. Later moves do not preserve the sets.

**Leaders are balanced by a chain of moves.** Moving one leadership between two nodes that share a shard gets stuck on counts like 2, 1, 0,
where no neighbours differ by two. A breadth-first search from the most loaded node finds the chain in one pass.

**A returning node waits.** Raft's "caught up" means that the entries are stored, not applied. A node that has just restarted would take
over a shard and then stall it while it replays its log. A node gets leaders only 10 s after it is back, and only for replicas that
apply as fast as they commit.

**Creating a replica twice.** An initial voter has a well-known ID, so a disk that is rolled back to before its creation could create it
again and vote twice. Making every new replica suspect is safe, but then a group starts only when all its voters are up. The
plan instead records each node's process incarnation. If that is still the running process, no earlier one can have created the replica.

One case is left: the first node is the topology group's only voter until enough racks have joined, and an image from that time would
create the group again. Starting the group with three suspect voters would close it, at the cost of a second, non-replicated way to admit
nodes. It affects no shard's data, and the deployment guide says not to take that image.

## Splits

The first version fixed the child's voters, with their incarnations, when the controller planned the split. A split can wait long for its shard
to drain, and if two of the parent's replicas were replaced meanwhile, the child would never have a majority. The parent's leader now puts
its present voters into the log entry.

The topology learns of a split after it has happened. If the topology group failed in between, other nodes would route the moved slots to the
parent for as long as it was down. Routers therefore get the planned map in advance, and adopt it at the parent's first refusal.

Growing from 3 shards on 3 nodes to 12 on 12 under `peak` (20 million items; one 32-core machine that ran other jobs too; one run each):

| Version | Actions/s | Nine splits took | Longest stall | p99 of the run |
|---|---|---|---|---|
| The shard pauses for a whole checkpoint | 6,000 | 10.0 s | 1,723 ms | 1,319 ms |
| Every replica checkpoints first | 20,000 | 7.3 s | 583 ms | 340 ms |

The machine was busier in the first run, so the gain of the change alone is less than these numbers suggest. The second run passed the
checker and the audit, and ended with 3 replicas and 1 leader on every node.

The simulator found a bug in about 1 of 5,000 seeds. A lagging replica of the parent skips the split by installing a later snapshot, and so
never creates its replica of the child. The child's leader normally replaces it within seconds. But after a reboot of all machines in those
seconds, the other voters were suspect and waited for its answer for ever. They now ask that node to create an empty, suspect replica. The
first fix covered only suspect voters. Further seeds showed the same dead end when one of the other two lost its disk, so any child that
misses a voter now asks.

Review found another: with five replicas and two dead nodes, the controller looked only at the first. If that one had no possible successor
in its rack, the second was never replaced.

## A cluster of 99 processes

On the same machine, 99 nodes with 99 shards formed in 5.2 s, joining one after another. Idle, the median node had 3 connections, 2 heartbeat peers
and 55 MiB, and had received 17 KB of topology updates in all. Under `peak` at 6,000 actions/s it had 106 connections, and the checker passed. Each action
cost 2,774 µs of CPU there, idle costs included, because at 60 actions/s a node batches nothing.
