# Pauses of the apply goroutine

## Problem

At 400,000 actions/s on 12 shards, an apply goroutine is busy for over half of the time, so it works off a pause slowly. No background work should hold it for more than a few ms.

## Method

A throwaway build recorded the thread's CPU time for each of these calls that took over 1.5 ms. `peak --scale 0.25 --shards 3 --rate 90000` for 20 s has the accounts of a full shard, and
nine tenths of its rate. The machine was shared, so elapsed times of up to 19 ms appeared with almost no CPU.

| call | longest CPU time, ms |
|---|---|
| The reads of an entry | 1.9 |
| The digest with the protocol state, every 10 s | 1.6 |
| A checkpoint's step | 1.5 |
| The start or end of a checkpoint, the end of an entry, a tick, a new memtable, history buffer or slab, growth of a book's index or the account map, eviction of notifications | under 1.5 |

A scrub only lists its files on the apply queue.

## Two pauses that grow with the state

That run showed neither; reading the code did.

The account map doubled in one step. `BenchmarkAccountMapGrowth` adds 1.2 million accounts, and its longest call took **63 to 76 ms** in five runs. With 64 partitions that each double by themselves, it takes **1.9 to 3.9 ms**.
A lookup now also reads its partition's slice header. Five replays of `peak` side by side took 5.6 to 7.8 µs an action before and 5.6 to 7.6 after. Incremental rehashing would have made each
lookup search two tables for a while, on other goroutines too.

A follower above its memory limit wrote the rest of its checkpoint in one task, at about 192 KiB a ms. It now writes two steps after each entry, and one more for each 32 KiB of the entry.
After an import of 12 million items with `--memory-limit 512MiB`, three nodes took 2.29 GiB before and 2.27 after.

## The cost of checkpoints

In that run they took 2.4% of the nodes' CPU: 1.8% to encode rows on the apply goroutine, about a fifth of it ahead of a change, and 0.6% to write tables. **Neither their CPU nor their bytes were cut.**

| option, not built | |
|---|---|
| Checkpoint after 256 MiB of log instead of 128 | At most 1.2% of the CPU, for twice the replay after a restart |
| Copy a row's memory, and encode it in the background | The same CPU and a copy. The steps already alternate with entries |
| Store changed items instead of whole accounts | A new row format, and more reads for each load |

## What remains

The lists of dirty and evictable accounts still grow by one copy, of 8 bytes an account. A history log with 256 unwritten buffers or 4 memtables waits for its disk, which bounds its memory.
