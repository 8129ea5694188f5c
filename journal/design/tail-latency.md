# Stalls and background work

## Problem

With the default world, every run of `peak` stalled for 120 to 190 ms in its first 15 s, `--with-operations` had a p99 of
103 ms, and p99 rose over a 45-minute run. [performance.md](../measurements/performance.md) blamed the disk.

Most runs below shared a 32-core guest with other jobs, at a load average of 40 to 90, so their latencies are noisy, and
the changes of one section were measured together unless it says otherwise. The evidence is from a throwaway build that logged every
task over 15 ms, beside `gctrace`, fault counts and the kernel's disk counters.

## What the stalls were

The guess was wrong. In 25 s after an import of 200 million items, a flush took 0.25 ms on average and the longest log write 40 ms,
while apply tasks took up to 618 ms and timers fired up to 545 ms late.

1. **Page faults.** The first access to a huge page took 0.1 ms at the median, and 13.6 ms at p99, because the guest returns free
   memory to its host. The heap sat at Go's memory limit, where the runtime releases pages in every cycle.
2. **A collection every 3 s**, with 2.7 GB live. Marking and write barriers were 6.8% of the CPU.
3. **All 36 replicas wrote a run in the same second**, because they have equal load. Merges and compactions are as synchronized,
   and each level of merges lasts 8 times as long as the one before.
4. **Followers were behind when the logins ended**, with batches of up to 2.6 s, because they loaded each account on the apply queue. They now get
   the row with the leader's delta ([apply-path.md](apply-path.md)).

On the whole idle machine, `peak --with-operations --duration 45s`, three runs each, with the other components' changes too:

| | worst window p99, ms |
|---|---|
| 92becc4 | 4,817; 81; 32 |
| 3f2a7ca | 57; 20; 21, with longest stalls of 23, 8 and 11 ms |

## The heap

The goal is now set through `GOGC`, and a goroutine populates the pages up to it with `MADV_POPULATE_WRITE`. I first kept the memory
limit as a backstop, 15% above the goal. That still left 2,500 faults a second and the scavenger at 0.44% of the CPU. Later runs without it, at the default limit
instead of 1.5 GiB, had under 100 a second and 0.04%.

Starting collections early, to avoid assists, was not built: assists were 4 ms of a cycle's 150.

A full run then reached **9.9 GB a node**. Followers had begun to fall behind in an import. A checkpoint posts one step of a millisecond
at a time, so behind batches of half a second it took 4 to 7 s instead of 0.2 s, and only the leader's own memory held the import back.
With 50 million items and a limit of 1 GiB:

| | import, s | memory of a node, GB |
|---|---|---|
| before | 30 | 1.31 |
| a follower over its limit finishes its rows at once, and executes imports instead of applying their deltas | 16 | 1.86 |
| also: leaders hold bulk work while the whole node's unwritten changes exceed the pool | 22 | 1.20 |

The first change alone made it worse, because the leaders ran further ahead. With the default world and limit, a node now peaks at 3.98 and
4.08 GB. Refusing entries on the follower was rejected, since that would also stop players' commits.

Slabs held 2.04 GB for 1.3 GB of accounts. One cause was that each login took the slot that an eviction had just freed: in a unit test the
slabs were 5 times their content, and are now within 1.25 times. A real run still had 605 MB for 350 MB, so most of it has another cause, which
was not found. The accounts' share went from 45% to 40% instead.

## The log

| µs of CPU, from a C program | page cache | direct |
|---|---|---|
| Write 1 MiB to a new file | 714, or 772 when the pages are dropped afterwards | 133 |
| Overwrite and sync 20 KiB, two rounds | 164, 89 | 142, 78; as one synchronous write 128, 109 |

Direct I/O gains little for a frame and much for a new segment. With the released segments kept as spares, their creation, 1.7% of the CPU
in a short run, ends once the log has reached its size. The cost is that a restart reads the log from the disk: 0.5 GB in under a second.

A direct write repeats the start of its first 4 KiB block, as the write-back of a page did. So the simulator's disk, which tears writes by sector,
models it as before.

## Pacing

Merges, compactions and archive copies share a sixteenth of the cores, and a task with a backlog raises its own share. The first memtable of a log has a
random size, which spreads all later runs. Neither has a measurement of its own.

Pacing checkpoints too, with their commits and the runs at idle priority, did not pay. At 60,000/s on 8 cores p99 was 49 and 31 ms without, and
129 ms with; a second run with it was cut short and looked no better.

## Checkpoint interval against recovery

A quarter of the small world at 15,000/s on 6 cores. All nodes were killed at 65 s and restarted 1 s later. One run each:

| interval | checkpoints' share of the CPU | first commits after the kill | longest stall |
|---|---|---|---|
| 10 s | 4.7% | 3 s | 14.2 s |
| **30 s** | 2.8% | 7 s | 12.8 s |
| 90 s | 0.4%, since few were due yet | 12 s | 15.5 s |

A shorter interval brings the first commits sooner, but not normal service, which waits for every online account to be loaded again. So it stays at 30 s. The limits by size were
doubled, because at 300,000/s they would have forced a checkpoint about every 6 s.

## Processor time

| change | before | after |
|---|---|---|
| Row reads reuse iterators: absent key; stored key, µs | 6.7, 8.9; 15, 20 | 3.3, 3.3; 19, 16 |
| Row blocks of 4 KiB instead of 8: bytes allocated for a read. The time was within the noise, also with 2 KiB. | 9,500 | 5,030 |
| Commit of 21 checkpoints, s: 16-byte sort keys and a prefetch | 2.27, 2.01, 1.91 | 1.80, 1.68, 1.58 |
| then writes of 256 KiB instead of 4 | | 1.56, 1.34, 1.58 |
| then no compression, which no block of `peak`'s rows had kept | | 1.45, 1.24, 1.38 |
| History append with reused buffers, request filters and prefetches, ns | 833, 789, 762 | 627, 623, 702 |
| then varints without branches, **dropped** | | 765, 746, 648 |
| Request filters that outlive the memtable: share of `FindRequest`, at different rates | 0.7 to 1.6% | 0.2 to 0.8% |

The feed decoded every record into new memory, 25 times its stored size. It now decodes only the batch that it sends. A backup links the open
segment instead of copying it, and gRPC marshals into pooled buffers. These were not measured separately.

## Growth with the history

One shard took 15,000 actions/s for 1,000 s, which gives it the history of 45 minutes at 60,000/s. Shares of the CPU:

| | first minute | third and fourth | last two full minutes |
|---|---|---|---|
| History queries on the shard | 2.1% | 2.5% | 2.9% |
| Merges | 0.7% | 2.0% | 2.1% |
| Compactions | 0 | 0.9% | 3.1% |
| Duplicate checks | 0.6% | 0.7% | 0.8% |

So the cost rises by about 5 points, as merges and compactions begin. The run does not show a level p99: other jobs took its cores, and it was
overloaded for seven minutes. That exposed one feedback loop. Request IDs older than the filters each read a leaf, which made the check 10% of the CPU, so those
leaves are now cached. Synchronized merges remain the likeliest cause of the rise in the 45-minute run, which was not repeated.

One cost did grow badly. Outside the page cache, a page of 50 records took 26, 15 and 20 ms. With overlapping reads and no read-ahead it takes 3.3, 2.3 and 4.2 ms.

## A collapse after 10 to 15 million actions

At 300,000/s with the default world, six runs of six collapsed between their 20th and 51st second and did not recover. A quarter of that world at
55,000/s on 6 cores with 1 GiB a node did the same after 60 s. Its profiles showed a trigger and a trap.

The trigger was about 10% more CPU, from several things that begin together: merges 2.4%, compactions 1.9%, more collections 1.7%, more checkpoints 1.4%
and reloads of evicted accounts 1.3%. Compactions also doubled their share with every checkpoint, all twelve at once. They now take turns and double
for every eight. Delta frames, 41% of all allocation, now come from a pool.

The trap was that a saturated leader's deltas missed their followers' bounds, so these executed the entries too, for another 14%. The timeout went from
200 ms to 1 s, and the bounds by size rose with it.

| one run each | p99, ms | last second's p99, ms | followers' share of execution, near the end | memory of a node, GB |
|---|---|---|---|---|
| before, 75 s | 6,390 | 10,158 | 39% | 1.39 |
| all three changes, 90 s | 241 | 262 | 1% | 1.17 |

## Left

At 60,000/s on 8 cores, seconds with a collection had a p99 of 27 to 64 ms, and most others 20 to 24 ms. A node collected every 12 s, for 250 ms of CPU.
[background-work.md](background-work.md) continues from there.
