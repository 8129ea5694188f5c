# The apply path and memory

## The problem

Two things showed once the whole system ran `peak`. Applying the log cost 26 µs an action on each replica,
ten times what the package benchmarks had suggested. And with the default 4 GiB, a full-size node ran for
24 seconds, reached the runtime's memory limit at its first checkpoints, and stopped committing.

## Method

An 8-core AMD EPYC guest: three nodes on six cores, the bots on two. Unless stated, the command was
`meridian bench peak --scale 0.25 --duration 30s --skip-verification --profile-dir DIR`, and the figure
is the CPU time under `Server.Apply` divided by the committed actions and by three replicas. Each row is
one run unless stated. Work that no change touched varied by up to 20% between runs, so a difference below about 5% in
the last column, Apply divided by the rest of the node's CPU, means nothing.

## Apply

| change, each on top of the previous | rate | Apply, µs | Apply / rest |
|---|---|---|---|
| start | 25,000/s | 25.9 | 0.59 |
| huge pages for the heap | 25,000/s | 21.0 | 0.48 |
| own hash tables, holds inside the account, buffered supply counters | 25,000/s | 21.4 | 0.48 |
| prefetch of the next inputs' fragments, accounts and pages | 25,000/s | 20.8 | 0.46 |
| the same code | 40,000/s | 14.9 | 0.54 |
| prefetch of the shard's scratch state too, and fewer pages (0076aad, removed in edbb7b4) | 40,000/s | 15.8 | 0.56 |
| profile-guided optimization, on later code, two runs with and two without | 40,000/s | 16.1 and 17.1, against 16.9 and 15.5 | 0.57 and 0.62, against 0.62 and 0.57 |

**Huge pages were the only large gain.** The kernel was in `madvise` mode and Go never advises. The node
now allocates its heap's address range at startup without touching it, advises it, and frees it; the
runtime reuses that range.

**The other changes moved time more than they removed it.** Reserving and releasing fell from 1.7 to
1.0 µs with the new tables, and to 0.5 µs with prefetching. Prefetching took Evaluate from 5.9 to 4.1 µs
and Commit from 3.1 to 2.4, but costs 1.6 µs itself: the prefetch instructions stall once the core has as
many misses outstanding as it can, and an account's page is about 35 cache lines.

**The guess that scratch state was cold was wrong**, or fetching it cost as much as it saved.

**Profile-guided optimization showed no gain**, and makes a clean build take minutes of CPU, so there is
no `default.pgo`.

What remains is flat: at 40,000/s no function but the prefetch loop has more than 6% of Apply. Evaluate is
2.9 µs (0.7 of it loading logins from Pebble), Commit 2.1, the history 2.2, prefetching 1.2, the market
0.8, decoding 0.7; the rest is the cross-shard protocol, which visits a fragment two or three times. The
cost falls with the load, from 21 to 15 µs between the two rates, because larger entries share the
cold start of each apply task. The 2 µs of the estimate was not reached.

## Memory

| problem | how it showed | change | result |
|---|---|---|---|
| Imported accounts stayed resident up to the limit | The collector took over a fifth of the CPU; at a quarter size with 1 GiB, commits fell below 1,000/s | An account that was used once and has no lease is evicted as soon as it is stored | Only the players are resident after an import |
| The runtime's limit was fixed | A live heap near it makes the collector run continuously, which lengthens the queues, which adds to the live heap | After each collection the limit is raised to 4/3 of the live heap if it is lower | Not measured alone |
| Sizes ignored the allocator's rounding; records were 40 bytes | 4.5 KB a player, so 400,000 players would have filled the whole budget | Exact capacities; 32-byte records | About 3.3 KB a player |
| The budget was split evenly among replicas | At full size two shards of twelve evicted online players while the node had room; loads cost 4.6 µs an action | A replica may use what the others leave | 1.2 µs |
| Each account was three or four objects | On 32 cores at 120,000/s, each collection marked for 100 to 230 ms and set the p99 | Accounts and pages come from slabs of up to 256 KiB | A forced collection of 200,000 accounts: 116 ms, 40 ms with pages in slabs, 33 ms with accounts too |

The uneven shards came from the workload generator, which derived an inventory's size from the same product
as the account's slot. Real worlds are uneven too, so the ledger was changed regardless.

Slabs are ordinary Go arrays rather than mapped memory. They then count toward the runtime's limit, need
no `Close`, and a stale reference can read wrong bytes but cannot crash. The price of reusing memory is
that attributes no longer stay valid for ever: a plan copies those of the items that it touches.

At full size (200 million items, 400,000 players, the default 4 GiB, 20,000 actions/s), a node passed its
checkpoints without a stall and had a resident set of 3.4 GiB, with and without slabs:

| | live objects | live heap | collection, µs an action |
|---|---|---|---|
| ordinary objects | 2.5 million | 2.1 GiB | 3.4 to 3.6 (two runs) |
| slabs | 0.7 million | 2.5 GiB | 2.7 |

The gain is smaller than in the benchmark, because the live heap grew and cycles became more frequent. The
likely cause is slabs that the import filled and left partly empty. Later logins reuse that room, and
eviction bounds the total, but nothing compacts it.

## A second round

Profiles of real runs were too noisy for changes of a few percent. So one node's entries and reads were recorded in `peak --scale 0.25
--stored-scale 0 --rate 30000`, and replayed on one thread through real servers, stores and histories. Several builds ran in turns of 500 entries, so that the
noise of a busy 32-core guest hit all alike. The replay cost 12 µs an action, as one replica did in the real run. A recording is valid only until the
protocol changes, and the tool was not kept.

I first took its error for 1%. Reversing the builds' order showed a bias of up to 5% against the earlier ones, and two processes of one build differed by up to 10%.
The table therefore has both orders.

| change, each on top of the previous | time of Apply: parent first; parent last |
|---|---|
| Decode 32 inputs ahead, and prefetch their books, attributes and tables too; a separate pool of plans (026929a) | -8%; -5% |
| Enter item holds in the table only when another command looks at the account | -5%; -1% |
| Search a page without branches | -1%; -5% |
| Prefetch the supply counters' table slots and states, with a buffer a sixteenth the size | -2%; +6%; and -2% with two processes of each: within the noise |
| Accounts without pointers (98a3f0f) | +5%; +1% |
| Merge the votes once; prefetch the outboxes | -1%, one order |
| Positions inside queue elements; prefetch in the scan for timeouts | -6%; +3%. `transfers` -8%; +1%. `hot-wallet` -7%; +1% |
| Not kept: decoding a varint from one 8-byte load, which is then no longer inlined | +3%, one order |
| Not kept: windows of 16 inputs; prefetching a large account's page before its search | 0%; +1%, one order |

With two processes of each build in random order, all of it together took Apply from 12.1 to 10.9 µs and a read from 2.5 to 2.2 µs. That includes the history's
changes of the same period. Real runs did not confirm the gain for reads: 2.4 to 3.6 µs, against 2.7 and 3.0 before.

**The guess that cache misses still dominated was wrong.** On this guest a dependent miss takes 200 to 380 ns and a prefetch 25 ns, so I expected more prefetching to
halve the time. Callgrind, on a smaller recording with its reads, counted 33,000 instructions and 1,060 instruction cache misses an action: 12,400 instructions in the economy, 4,100 in the history,
3,600 in the shard, 3,800 in decoding and 1,900 in prefetching. Replaying 100 ms or 1 s of one shard at a time saved only 12% and 19%.
[follower-deltas.md](follower-deltas.md) has what paid.

**Accounts without pointers** are for the collector, which spent three quarters of each cycle scanning them. An account now names its pages by slab and offset, and
is 320 bytes instead of 448. A forced collection of 200,000 accounts went from 39 to 24 ms, in one run each. The change first counted the 16-byte handle as the
account's size, which made the memory estimate 12% too low.

Prefetching the next rows of a checkpoint took an account from 4.3, 4.0 and 2.9 µs to 2.6, 3.1 and 2.8 µs in `BenchmarkCheckpoint`.
