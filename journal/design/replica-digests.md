# Replicas execute every entry, and compare digests

## The problem

Followers applied the leader's changes without computing them ([follower-deltas.md](follower-deltas.md)). One flipped bit in the leader's balance of an account was on
all replicas after that account's next change, and nothing reported it ([unchecked-deltas.md](../bugs/unchecked-deltas.md)). Replication did not protect against one faulty machine.

| step | before | after |
|---|---|---|
| Delete the deltas | 97424e9 | a137cbf |
| Digests and row checksums | ac886cb | d45fcb4 |

The second step is 94c441b (all hashing of rows, records and messages), 5f51ed6, d01396a, 413cef2, 5dc654b, d1a7857 and d45fcb4. Unrelated commits lie between them,
so ac886cb against 94c441b is the closest pair for the cost on the apply queue. It lacks one verification for each changed account, and has the slower hash of orders.

## Deleting the deltas

`meridian bench peak --stored-scale 0 --duration 30s` at 60,000 actions/s, alternately, on a quiet 32-core AMD EPYC guest. The checker passed each run.

| followers | CPU, µs an action | worst window's p99, ms | p50, ms |
|---|---|---|---|
| apply deltas | 145.4, 137.3, 130.3 | 16.4, 14.3, 15.2 | 7.2 |
| execute | 154.9, 155.3, 144.0 | 16.3, 14.3, 15.2 | 7.3 |

The median CPU rose by 13%, more than the 9% that the older runs suggested. The leader no longer records a delta, which was a fifth of its apply time then.

The batching of a follower (10 to 100 ms) is unchanged. `machine-loss --shards 1 --scale 0.1 --stored-scale 0` puts 6,000 actions/s on one shard, against 5,000 in the full `peak`.
One run each, with a load average near 90 from other jobs, gave these times until the shard committed again:

| | leader killed | paused | cut off |
|---|---|---|---|
| 6d71639, with deltas | 51 ms | 368 ms | 295 ms |
| followers execute, with digests | 62 ms | 351 ms | 283 ms |

With 12 shards, the kill cost 72 to 77 ms, and a returning node's backlog took at most 0.1 s. A shard near its ceiling was not measured.

## What to hash

A digest of outputs alone misses a damaged row that has not mattered yet. A checkpoint then stores it with a valid checksum, and a snapshot or a backup copies it.

| option | result |
|---|---|
| Hash what a checkpoint writes | Not built. Replicas checkpoint at different indexes, so nothing is comparable. Aligning them would take the schedule from the host, and make a follower with a checkpoint in progress wait. |
| A sum over all rows, updated by each checkpoint | Not built. It needs each old value from the store, a first full scan, and still aligned checkpoints to compare. |
| Scan all rows on all replicas at one index | Not built. It takes time in proportion to the state, so it finds damage hours later. |
| Hash the encoding of each changed account after each entry | Tried as two more lines in `accountRows.SealRow`, on top of the chosen design, and not committed. See below. |
| **A checksum in each page that changes with its records; the row's hash is its scalars and those checksums** | Chosen. A change costs O(1), and the same value lets a replica verify a row alone. |

Other jobs made times vary by a factor of two, so these are shares of one CPU profile: of each benchmark in `economy` and `market`, 5 s each. They overstate, because the
verification of an account now takes the cache miss that its first use took.

| benchmark | hash of the encoding | chosen |
|---|---|---|
| payment | 84% | 44% |
| consume | 49% | 15% |
| reserved trade and its reversal | 36% | 12% |
| mint 3 then burn 3 | | 12% |
| read wallets; read 50 items | | 49%; 28% |
| order on a hot book | 25% (94c441b) | 19% |
| cancel and replace | 11% (94c441b) | 5% |

The best of three times, with a load average near 8, before and after 94c441b: a payment 924 and 1,041 ns, a trade with its reversal 9,369 and 8,945, a read of wallets 379 and 569,
a read of 50 items 4,019 and 4,369, an order on a hot book 976 and 1,362, and the write of a checkpoint 338 and 457 ms. Only the order, the read of wallets and the checkpoint are clearly above the noise.

Those benchmarks omit decoding, ordering, channels and history. In the profiles of `peak --scale 0.1 --stored-scale 0` before d45fcb4, all hashing and comparing took 350 of the 6,570 ms under
`executeEntry` (5%), and 380 of the nodes' 20,860 ms (2%).

An account still fills five cache lines: its pages' checksums and its own use padding. Its own has only 16 bits, so one damage in 65,536 passes it, and is left to the digests.

## How to compare

- **A chain, stored in the checkpoint.** With a digest for each interval, a replica that diverged while it was cut off would agree again after the interval.
- **The leader's host tallies.** Digests in the log would let a follower see that it differs from the leader, but not which of them is right. Reports share the frames of heartbeat responses.
- **Builds.** The digest depends on which rows an entry touches, and on the wording of rejections. Freezing both for each entry version would make one mistake outvote every upgraded replica.
  So a difference counts only within one build, and the chain starts again when a replica opens another build's checkpoint. Equal digests count across builds.
- **No majority.** The shard goes on, because stopping would turn one node's outage and one bit, or any nondeterminism, into an outage of the shard. It sends no snapshot: the copy would be the majority.
- **Answers do not wait for the comparison.** That would add a follower's delay of 10 to 100 ms to each. Instead the leader verifies an account's scalars before each use and a page at each read.
  Verifying the pages of each action would cost about as much as hashing its encoding.

## What failed

The simulator found three mistakes in its first 300 seeds with damaged memory:

- A snapshot waited for a *quorum* of equal digests. With two states among five replicas it always waited its 3 s, and the group never recovered. One matching voter now suffices.
- A dispute outlived the wiped disk of the other replica, and blocked the snapshot that the group needed.
- A reserved plan changed an account without looking it up again, and so sealed a damaged balance with a new checksum.

After those fixes 1,200 further seeds passed at d45fcb4, 300 of them with damaged memory. In 19 exports a damaged node had no voter to confirm its state, and 31 disputes needed the operator.
The seeds make double faults common.

Two planted bugs were not caught in 80 seeds. One stored no digest in a checkpoint, which only makes the chain start again; it now stores a wrong one. The other counted the changes that a split's new shard
makes when it opens, and was dropped.

## Tests

`TestReplicaWithDamagedMemoryIsOutvotedAndRebuilt`, `TestLeaderAnswersNoReadFromDamagedMemory` and `TestReplicaThatReturnsDecidesBetweenTwoDigests` flip bits in real processes.
`TestFollowerDoesNotCopyDamagedMemoryOfLeader` replaces the known issue. Every other test of real processes fails if a node reports damaged state.
The simulator flips balances and digests among its other faults. It flips items only on followers without other faults, because a leader's wrong answers would fail the checker, as they should.
