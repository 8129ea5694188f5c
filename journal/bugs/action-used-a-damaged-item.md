# An action used a damaged item

**Found by** the author (a model) of [the digests](../design/replica-digests.md), who left it as a limit.

**How it showed.** After one bit of a stack's quantity was flipped in a leader's process, a valid burn got `CODE_INSUFFICIENT_QUANTITY`. A move would have sent the wrong quantity to another shard, which keeps it.

**Cause.** The only checksum of an item was that of its page, which reads and checkpoints verify. It covers up to 256 records and 260 KiB, so an action did not.

**Fix.** Each record of an account has two checks, in memory only. No stored byte, digest, charge or result changes, so it needs no cluster version.

- A parity byte in unused bits of its slot. A search verifies the two slots between which it ends, which also proves that an item is absent. A scan verifies those that it passes.
- The hash that the record already added to its page's checksum: 21 bits in the slot, or 32 before its attributes. It is verified when the fields are read.

| Option | Verdict |
|---|---|
| Verify the page at each lookup | [Tried before](../design/limits-of-replication.md#damaged-memory). A trade took twice as long, and any caller could stall a shard |
| Verify each page once for each command, and charge that | Not built. It needs a new entry version, and actions without a work limit would need one. By calculation, 20,000 items on distinct pages would hash 160 MB |
| Only the hash of each record | A search would hash the attributes of its neighbors, and a checkout those of all its items, for no charge |
| Parity and hash of each record (chosen) | The work is in proportion to what the command reads anyway |

My first version verified the page's parity at each scan for a container's contents. That took `BenchmarkContainerScans` from 61 to 132 µs, which is not charged. It is now done once for each command and account: 58 against 56 µs.

**Cost.** 4 bytes for each record with attributes or a value above 2^32. A recording of `peak --scale 0.15 --stored-scale 0 --rate 20000` was [replayed](../../docs/benchmarking.md#replaying-entries) by both builds at once on one CPU of a busy machine, with equal digests.
An action took 7.4 to 11.8 µs before, and in six pairs -0.05, 0.10, 0.21, 0.24, 0.28 and 0.40 µs more. On three replicas the median is 0.7 µs, or 0.9% of the 75 µs that an action costs in all. That omits reads and loads. The whole cluster was not timed.

Five alternating runs of the first version, at load averages of 20 to 40, as the median and the best:

| Benchmark | Before | After |
|---|---|---|
| payment, µs | 1.3, 1.1 | 1.2, 1.1 |
| consume, µs | 3.6, 3.3 | 3.6, 3.1 |
| mint 3 then burn 3, µs | 6.6, 5.9 | 7.1, 6.4 |
| reserved trade and its reversal, µs | 12.4, 9.2 | 10.6, 9.8 |
| read 50 items, µs | 5.8, 5.3 | 5.9, 5.6 |
| `BenchmarkScatteredItems`: the evaluation of a move of 20,000 items on distinct pages, ms | 25.2, 22.5 | 22.5, 21.1 |
| The same of their checkout, ms | 12.8, 9.9 | 13.4, 7.7 |
| The same of a move of 1,000 with 1 KiB each, on pages of 260 KiB, ms | 1.09, 1.04 | 1.11, 1.06 |

**What an action still does not notice:**

- Damage to several bytes of a slot passes the parity once in 256. It can then hide the record, or change its key or mark for a use that reads no other field. A use of the fields misses about one in 2^29, and one in 2^32 in attributes.
  The scan for a container's contents has one parity for the whole page, so equal flips in two slots cancel.
- A slot that is overwritten with another intact one, and a wrong value that was computed before it was stored.
- The bounds, the length and the mark generation of a page other than the last, the address of any page's arrays, and the cache `nonContainers`. A damaged length of attributes can end the process with a range error instead.
- The plan of an undecided transaction with its copies of items, reservations, outboxes, sessions, counters of IDs and the catalog.
- Everything in a book: `TestLimitActionUsesADamagedOrder`.

The digests outvote such a replica afterwards, as before.

**Tests.** `TestLeaderAnswersNoActionFromDamagedMemory` flips a bit in a real leader. It, `TestNoActionUsesADamagedItem`, `TestDamagedIDsHideNoItem` and `TestNoActionUsesADamagedWalletOfAnotherCurrency` fail without the fix.
`TestNoFlippedBitOfASlotChangesTheResultOfASearch` tries each bit.

The tests of the digests need damage that a replica cannot find alone. `TestReplicaWithDamagedMemoryIsOutvotedAndRebuilt` and `TestReplicaThatReturnsDecidesBetweenTwoDigests` now flip a bit of an order, with the same assertions. The simulator's damage of items
also updates the record's own checks, so it still reaches the digests.
