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
