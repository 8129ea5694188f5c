# One log for each node, and other ways to share a round

**Problem.** A shard is both the unit of batching and the unit of parallelism. More cores need more shards, and each shard has its own entry in each round and its own channel to every other. Before
[aligned rounds](aligned-rounds.md), an entry cost about 54 µs, and 12 nodes at 40,000 actions/s made one for every four actions.

**Candidates.** Each was first given an upper bound, with the method of that entry: 12 nodes at 120,000/s on the quiet guest, one run each.

| Candidate | Its upper bound | CPU, µs an action |
|---|---|---|
| One log for each leading node, with parallel executors | 12 shards instead of 24, so that each node leads one | 100 against 110 and 111, and later 96 against 107 and 109, with rounds of 8 ms; 130 against 136 to 141 with 4 ms |
| A cheaper share of a round for each group: no allocations or hand-offs, or a replacement for the Raft library | The whole Raft loop, in a profile with rounds of 8 ms | 4 to 6, of which the library is about 2 |
| One sync for all leaders' entries | Built (`ca511da`) | No gain |
| Fewer shards | The first row, without any new code | 10 less |

The first bound is generous. One shard also halves the followers' working sets, has a quarter of the channel packets, and executes batches of twice the size on one core. Two executors behind one log would keep
none of the first and the last. What they would share, the entry, is already a small part: the groups of a node have long shared one frame, one acknowledgement and one sync, and rounds cut the entries to one for 40 actions.

**Choice.** The shared log was not built. It would gain under a tenth, for a deterministic merge of executors and new formats of the log, splits and backups. Batches now grow with the length of a round, whatever the number of shards,
and what a shard still costs is best saved by having no more shards than the load needs.

One part of the second candidate was built. Heartbeats, their responses, digests and the appends that only carry a commit index now wait for the round's frame. By count, that removes up to 320 of a node's 2,200 writes
a second at 8 ms. It was not measured alone: rounds of 8 ms cost 114 µs before it, and 110 with it.

**What is left** at 107 µs, by one profile: execution on three replicas 48%, client connections and decoding 19%, peer sockets with their handlers 13%, the scheduler 6%, the Raft loop 3% and the log 2%.
With everything between nodes free, an action would still cost over 80 µs there.
