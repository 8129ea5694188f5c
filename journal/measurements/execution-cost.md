# What executing an action costs

## The problem

Since [followers execute every entry](../design/replica-digests.md), `executeEntry` was 60% of the cluster's CPU: 49 of 82 µs an action at 240,000/s, or 16 µs on each replica.
A total of 45 µs would need 6 or 7. **That was not reached.** A follower's execution fell by 15%, and this entry says why the rest is not a matter of tuning.

## Method

One node's entries of `peak --scale 0.25 --stored-scale 0 --rate 60000` on 12 shards were recorded in the order of their execution. The rounds were fixed at 5 ms, which gave 27 actions
an entry, about as at the full rate. The last 6 s, 360,000 actions, were replayed on one thread through real shards and histories, without reads, checkpoints or collections.
`BenchmarkRecordedEntries` is [the same through `shardserver`](../../docs/benchmarking.md#replaying-entries).

The machine was a 32-core Xeon guest with a load average of 10 to 45, and without performance counters. One build took from 6.7 to 12.3 µs an action, depending on the other jobs.
So the builds that were compared ran **at the same time on one CPU**, and their thread CPU times were compared. Two copies of one build then differed by 0.5%. With five
builds in a run, a ratio moved by up to 3% between runs, so a single step below 2% is uncertain. Every kept change gave the same hash of records, messages, notifications and changed rows.

Callgrind counted instructions, and simulated the caches and a simple branch predictor, on a recording with a fifth of the players. It ignores prefetches.

## The roofline

For one replica of all the shards that an action uses, after the changes. Each kind of action is a recording of its own, with 40,000 players; the mix has 20,000.

| action | across shards | log bytes | instructions | instruction cache misses | misses of a 2 MiB cache | µs |
|---|---|---|---|---|---|---|
| consume | 0% | 75 | 11,500 | 580 | 32 | 1.6 |
| loot | 23% | 173 | 25,900 | 880 | 120 | 4.1 |
| craft | 0% | 141 | 30,200 | 850 | 85 | 4.5 |
| place an order | 91% | 248 | 35,900 | 1,410 | 148 | 7.6 |
| trade | 88% | 692 | 70,100 | 1,770 | 286 | 11.7 |
| the mix of `peak` | 43% | 249 | 33,000 | 1,150 | 130 | 6.8 |
| the mix at 3ff4562 | | | 40,200 | 1,290 | 131 | |

An action of the mix decodes 1.5 commands with 6 operations, searches a page 12 times, changes 6 records, and writes 1.5 history records with 5 effects, and one message.

- **Memory is not the limit.** The prefetches ask for about 190 lines, or 12 kB. The longest chain has five dependent misses, and a window of 32 inputs shares it. Without prefetching the replay
  took 33% longer. Waiting for prefetches is 9% of the time, and I estimate all misses at 20%.
- **Instructions are.** A cut of 9% in the count gave 4.4%, and one of 18% gave 15%. No function but the prefetch loop and the search has 2% of the time, apart from `memmove`.
  The economy has 10,700 instructions, its pages 4,500, the history 4,600, the protocol 3,600, decoding 3,200, and the market 1,100.
- At that rate, 6.5 µs where 16 were needs about 15,000 instructions. The work above, at an estimated 150 for each operation, search, change and effect, and 2,500 for the protocol and the hashes, is 7,000.
  But the general path passes an item through a row, a step, a vote, an effect and a record, because it must be able to reserve it, wait, and store the plan in a checkpoint.

## What paid

Each row is measured against the previous one.

| change | commit | CPU |
|---|---|---|
| A search returns its slot; a change hashes the slot itself; a large page is searched in 8 ranges; prefetches are inlined | 481d364 | -4.5% |
| Rows and steps are filled in place; a list index answers from a bucket; no visit of an item without contents; one lookup of the session | b3f6f88 | -3.8% |
| Shipments are visited in place; votes are sorted only if needed; tables of IDs inline their hash | 2a90024 | -1.5% |
| A command is cleared once, and in place; fewer bounds checks in the reader | 330599f | -1.5% |
| Holds on contents versions are indexed on demand; spare room for attributes | 7acd928 | -1% |
| One test for the rare fields of an effect | 5dda001 | -0.6% |
| A deletion moves less than 2 KiB at a time | 63fe18d | -1.7% |
| No search for the contents version of an item that has none | e210449 | -1.4% |
| A request's key is built without `memmove`; shipments are found in order | fcf29d8 | -2.3% |
| Request keys in registers; no nil check before the prefetch of a supply counter | ef97137 | -1.1% |
| **All, against 3ff4562**, in eight pairs | | **-13.0% to -15.3%, median -14.6%** |

The steps multiply to 18%, so they were overestimated. One further run with five builds gave only 11% for all. The total also has other changes of the history and the market.

Three causes were not visible in the source. Go builds a composite literal with pointers on the stack and copies it with 16-byte loads, which wait for the narrower stores. It passes a struct with an array in
memory, with the same wait. And from 2 KiB it copies forward with `REP MOVSQ`, which alone had 1.3% of the samples when the ranges were 32 bytes apart.

## What did not

None of these was committed.

| change | CPU |
|---|---|
| **Unsorted pages with a byte of hash for each key.** A lookup reads those bytes and one slot, a change moves one slot, a scan sorts first, and the lookahead prefetches only the named items | +6%; +3% once the search for an item's contents no longer sorted |
| **Execution in stages**, to keep each loop in the instruction cache: the history appends of 16 records together | 0% |
| Prefetch an account's pages 1 or 3 inputs before its use, instead of for the whole window | +2% |
| Prefetch only the parts that each leg's operations use | -0.3% |
| Omit the prefetch of the queues, the free plans, a resumed plan, the attempts, or a fragment's lists | +1% to +3% each |
| Omit that of the attributes; prefetch into the second-level cache; windows of 8 inputs | 0% |
| Windows of 64 inputs | +3% to +4% |
| Load pages of up to 48, or 256, records as a whole, instead of 112 | +6%; +1% |
| A search with four branches in each step | +2% to +3% |
| Decode a varint from one word, without a loop | +1% |
| Encode one that way | -0.7%, but it writes beyond the result, which a history page does not allow |
| Huge pages for the program's code; `GOAMD64=v3` | 0%; +1.5% |
| No bounds checks at all (`-gcflags=-B`) | -2% |
| Profile-guided optimization | -4% of the replay. For a whole cluster, in four pairs on the same cores: -1.0%, -2.9%, -0.5% and -0.7% |

**I expected the unsorted pages to win**, since sorted ones cost 12% in prefetches, searches and moves. But a whole page that is prefetched also serves the lookups that the command does not name, such as an item's
container, and those became dependent misses. The prototype also diverged in `TestResultsMatchSerialReplay`, probably because a checkpoint sorted a page under a cursor.

**I also expected staging to win**, with over a thousand instruction cache misses an action. The experiment copied each record, which may have cost what it gained.

Profile-guided optimization does not lengthen a clean build (193 against 197 s of CPU). But the tests would compile every package twice, and the profile would age, for about 1% of a cluster's CPU.

The messages did not change. A cross-shard action already has only two, a handoff and its outcome. Settlements have four, but their number follows the ticks and the pairs of shards.

## A damaged balance stopped the node

Seed 730313 of the simulator at 701e6cb flipped a bit in a balance while a credit near 2^63 was reserved. The commit checked the range before the account's checksum, and so reported a violated invariant
instead of damaged memory. It now checks the checksum first. `TestDamagedBalanceThatOverflowsIsReportedAsDamage` fails without that, and the seed passes with it.

## What is left

Profiles of twelve 8-core EPYC machines at 584,000/s, where the CPU was the limit, have `executeEntry` at 62% of the CPU, or about 19 µs on each replica. The lookahead is 12% of all, and the prefetch loop 7.5%.
Undecided transactions cost more there than in the replay: loading their plans again is 2.2%, the fragments' lists 1%, and the ticks 1.5%.

- A plan in one block instead of eleven lists, and a list of the fragments by age, so that a tick need not visit each.
- A second path for a command that meets no reservation, which changes the account in one pass with an undo list. I estimate 7%, and every rule would exist twice.
- Reads are 4% of a cluster's CPU. Writing their responses without building messages would save about a quarter of that.
- Fewer executions: each replica that does not execute saves more than all of the above. That is a question of [what the digests must catch](../design/replica-digests.md).

## The components of a shard

`shard.Shard` had 238 methods. It now has about 60: the public ones, the dispatch of inputs and the checkpoint. Fourteen types own the state of one mechanism each, embed the clocks and outputs that all share,
and name the others that they use. The largest is the transaction protocol, with 42 methods. Separate packages would have needed interfaces for the cycles between them, such as sessions and fences.
The split changed the replay by under 0.5%.
