# Checkpoints, compactions and the collector under sustained load

## Problem

After [tail-latency.md](tail-latency.md), `peak --with-operations` had a p99 of 105 ms, slow from 30 s into its backup, and at 280,000/s
groups of seconds had a p99 of 300 to 700 ms.

## Method

`perf record` sampled the nodes at 200 Hz for a whole run. Each stack was assigned to one kind of work, and the CPU of each kind was set beside
the latency of the same second or 100 ms, and beside the kernel's disk counters. A *quarter run* is `peak --scale 0.25 --rate 55000` for 75 s
with 1 GiB a node, on 6 cores of a guest that other jobs shared. All runs are single ones without the checker. Shares of the CPU are fairly
steady between runs, and latencies are not. Changes to other components landed between the runs too.

## The slow part of a backup was not the backup

The guesses were wrong. Dirty pages expire after 600 s on this guest and stayed level, and the transfer costs the nodes a steady 0.15 cores.

A 105 s run of 29ca756 was slow in the same part, though less: seconds 54 to 88 had a p99 of 24 to 59 ms, and the first 15 had 12 to 18 ms. CPU steal rose
in that part too, so the following is a coincidence in time and not a proof.

- The import leaves about six checkpoints in L0, and the backup's cut adds one. So all 36 replicas compacted between seconds 48 and 97, while the first segments were
  archived. That took up to 2 cores and 440 MB/s of writes. The budget, 0.6 cores a node, was six times what compactions need on average.
- 2 GB were discarded within two seconds, during which a write took 0.5 to 0.9 ms instead of 0.15 ms, and p99 reached 51 ms. Only compacted tables were deleted at a limited rate,
  and that for each store.

The budget was halved, and all of a node's deletions are now paced. With all changes below, a 120 s run had a p99 of 12.5 ms, a worst window of 14.6 ms and a
feed lag of at most 95 ms. **That run also had the new default of 8 GiB.** The import then takes fewer checkpoints, and no compaction seems to have fallen into the run.
Neither change has a measurement of its own.

## Checkpoints for memory

A shard's share of 4 GiB is 136 MiB. Its online players take 108 MiB and its books 14, and a checkpoint was requested at 119 MiB of changed rows. Above 200,000/s
nearly every online player changes within seconds, so all replicas rewrote them every 13 s, in the same second. The threshold is now 128 MiB, which the players who have
logged out take about twice as long to reach. Most checkpoints are then due by time, and those are spaced evenly.

While nearly every account was dirty, the second-chance pass also ran through the whole queue many times a second, so after a checkpoint it evicted online players as readily as
others. Accounts with a lease now go last.

| Quarter run, share of the CPU | 29ca756 | 1bb5e78 |
|---|---|---|
| Encoding and committing checkpoints | 1.9% | 1.1% |
| Compactions | 1.1% | 0.5% |
| Row reads on the apply queues | 1.4% | 0.2% |
| p99; worst window | 232; 502 ms | 62; 102 ms |

## Pacing checkpoints

An earlier attempt, together with idle priority, had lost. But a checkpoint of the default world is 150 ms of CPU, and on few cores it was the most frequent work in slow periods.
400,000 players at 35,000/s on 6 cores, with the periods of 100 ms in order of their mean latency:

| Checkpoints' CPU, cores | fastest half | next 30% | next 15% | next 4% | slowest 1% |
|---|---|---|---|---|---|
| unpaced | 0.05 | 0.23 | 0.40 | 0.30 | 0.74 |
| **paced** | 0.17 | 0.25 | 0.22 | 0.27 | 0.26 |

A checkpoint now lasts 1.1 to 1.6 s. The latencies of those groups fell by only 2 to 7%, which is within the noise of two runs. Sorting by slot first, which the pacing needed,
saved no measurable CPU.

## The collector

At 300,000/s with 4 GiB, d74ee59 held the rate for 80 s, with a p99 of 27 to 128 ms in single seconds. A node collected every 2.7 s. Marking and write barriers took 0.04 cores in the fastest
half of the periods, and 1.4 to 2.3 in the slowest fifth. No other work differed by more than 0.6 cores.

A runtime that timed each scanned type showed about 400 ns for each live object, and the books as a third of the marking.

| 10,000 books | marking them, ms |
|---|---|
| Sorted leaves instead of the B-tree, and no closures: 13 objects a book | 52 |
| Their arrays as slices of slabs, **dropped**: each pointer still costs a lookup of its span | 39 |
| **Their arrays as numbered addresses in slabs** | 13 |

A whole cycle went from 160 to 180 ms of marking to 100 to 125 ms. The indirection costs about 10% in the books' own benchmarks, which is within their noise and about what the sorted leaves had gained.

The block cache was halved, because a resident account is not read again. That removes about 45,000 objects, and a profile at 300,000/s had no misses of index or filter blocks. The heap
goal went from 13/16 to 7/8 of the limit.

## Processor time

| Change | Before | After |
|---|---|---|
| Price levels in sorted leaves: read of a depth of 10, ns | 322, 219, 196 | 87, 110, 146 |
| Varints of index leaves without branches, and merges that copy ranges: samples in merges; in writing runs | 582; 324 | 529; 273 |
| the same in `BenchmarkAppend`, whose lengths are more predictable: s in coding leaves | 1.40 | 1.81, 1.49, 1.52 |
| The gateway trims short history records: decoding and encoding on the shard | 0.53% | 0.11% for decoding |
| Radix sort that counts the next digit while it distributes, s, **dropped** | 0.79, 0.87 | 0.87 |
| the same with digits of 8 bits, **dropped** | | 1.12 |

Frequent queries no longer register a context with their connection's, which with its timer was 0.65% of the CPU. The gain was not measured.

## Path costs

One run of `internal/pathcost` at e3a985d, on another guest than the previous one, was as fast or faster on most paths. A backup was slower: 1.5 s instead of 1.0 s for 5 million items, and 15 s
instead of 9.2 s for 50 million. A rebuild of those took 5.3 s instead of 4.4 s. Their paced checkpoints are a likely part of that, which was not tested. The worst gap is still a move of
20,000 items, with a bystander p99 of 73 ms, and was not worked on.

## Not done

- **Writes to the page cache** are up to 6% of the CPU at 300,000/s. They cost about 6 ms a MiB when the host has to supply the pages, and a fifth of that when the guest has just freed
  some. Followers could bypass the cache, but a new leader would then read each history page and login from the disk, right after a failure.
- **Allocation.** The transport's receive buffers are 27% of it, and Raft's copy of each proposal 10%. Fragments and records alias those bytes, so reuse needs reference counts.
- A login's row read takes about 100 µs, mostly in cache misses, and a history page is still one system call for each record.
