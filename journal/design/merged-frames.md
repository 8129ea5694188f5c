# One frame of calls and of replies in a round

**Problem.** [Rounds](aligned-rounds.md) made one *write* to each peer, but it still held many *frames*. Each cycle of each gateway loop made one for each shard, and each entry and each channel packet one for each
node that it answered. On 12 nodes with 24 shards, a cycle has about 20 calls, so most frames had one. A frame passes the relay, the detours and the link's mutex on the sender. On the receiver it takes an
allocation, five readings of the clock and the proposer's mutex, and a batch of one reply overlaps no cache misses. By a profile, that was about 6% of the CPU on 12 nodes and 3% on three.

| Option | Verdict |
|---|---|
| The transport extends the last frame in its queue | Not built. Calls of different shards alternate, so few frames are adjacent, and the sender saves nothing |
| The gateway polls twice in a round | [Tried](aligned-rounds.md#what-lost): its responses miss their time |
| One frame for all shards of a peer | Not built. It needs a new format, and saves little more: a node leads two to four shards |
| **The router merges frames with equal headers, and sends them just before the round's write** | Chosen. The format is unchanged |

Two clusters ran `peak --scale 0.25 --stored-scale 0` for 15 s at the same time on 16 cores of a busy Intel guest. The second also counts a class's only credential without a table, which had been 0.9% of a profile.

| CPU, µs an action | Before | After |
|---|---|---|
| 12 nodes, 24 shards, 50,000/s | 102.9; 109.8 | 99.6; 107.4 |
| 3 nodes, 12 shards, 70,000/s | 72.9 | 71.5 |

Such pairs resolve about 1.5%, and the first was overloaded.

**The cost.** A queued frame used to leave with any earlier write to its peer, such as an acknowledgement. A call gained nothing from that, since it arrived after the proposal. A reply or a hint to a node that shares a shard
now leaves up to a round later. The medians of those pairs did not rise.

A relayed frame has a phase of its own, and would wait for both, so it is not merged. Channel packets are not either: their frame has no length for a second one.
