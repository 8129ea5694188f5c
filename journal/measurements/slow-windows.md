# The slow windows at 240,000 actions/s

## Problem

On one 32-core machine, `peak` at 240,000 actions/s had windows with a p99 of 71 to 864 ms and almost no CPU steal. The suspects were checkpoints, Pebble's stalls, the growth of tables, collections, page faults, the file system and the bots.

## Method

Runs of 30 s with `--stored-scale 0` on an otherwise idle guest, at 3ff4562 plus [the stages](../design/stages.md). A throwaway build dumped every event. Stages that took over 25 ms were joined into episodes by their overlap, with their node.
Beside them, a probe recorded every 25 ms the threads in uninterruptible sleep with their system call and wait channel, the disk's throughput and the steal. A thread on each CPU timed its own sleeps, and each process logged its collections.

| Run | Steal | CPU, µs an action | p50; p99, ms | Worst window, ms |
|---|---|---|---|---|
| 1 | 4.0% | 99 | 168; 22,938 | Unanswered calls |
| 2 | 0.1% | 85 | 26; 158 | 223 |
| 3 | 0.2% | 86 | 32; 4,653 | 8,454 |
| 4 | 0.4% | 84 | 22; 209 | 346 |
| 60,000/s | 0 | 153 | 7; 13 | 16 |

## Causes

| Cause | Evidence | Change |
|---|---|---|
| **No spare CPU.** 85 µs at this rate are 20.4 of the ledger's 24 cores, before interrupts. | The first 11 to 13 s of runs 2 to 4 were fast. Then the writes rose, as they do with the first checkpoints and history runs, the machine's idle time fell from 16% to 10%, most of it on the bots' cores, and the wait was in `proposer`: a shard had all its entries in flight. | None in the gateway can supply that. Executing entries is 56 to 61% of the CPU. |
| **A collection uses up the rest.** Each node marks for 70 to 180 ms every 13 to 19 s. | 5 of the 9 largest episodes of run 4 and 3 of those of run 2 overlapped one. Their commonest slow stage was mostly `proposer`. At 60,000/s no collection made a stage exceed 25 ms. | The same. It needs spare CPU, or fewer pointers. |
| **The disk.** The nodes write about 470 MB/s, or 2 kB an action, and 550 to 780 MB/s in some seconds. | In run 4 for 2.4 s and in run 3 for 15 s, `sync` was slow on all three nodes, up to 636 ms in run 4, with log writers asleep in `pwritev2` and others in `sync_file_range`. | Open here. A limit of the virtual disk is likely, and not proved. |
| **Admission turned a small deficit into seconds.** | Run 3 lost 3% of its throughput. Its median stayed at 32 ms, and the slowest 1% waited 6 s before the attempt that started. | [oldest-first.md](../design/oldest-first.md) |
| **The kernel doubled a node's table of file descriptors.** | Both episodes at 60,000/s, of 28 and 40 ms, and one of 51 ms in run 3 had threads in `expand_files` and `__wait_rcu_gp`. One of them was an event loop, which duplicates the descriptor of a connection that it takes over. | The gateway grows the table at its start. The one later run with separate episodes had no such wait among its largest. |

## Not the cause

- **The bots**, in runs 2 to 4: `caller` was never among the four commonest slow stages of a large episode, even during their collections of 280 to 430 ms. They saturate near 300,000/s on a host with steal, and `caller` then has a median of 59 ms.
- **Paused CPUs**: the sleeping threads were late by at most 28 ms, a few times in a run.
- **Pebble, page faults and the growth of tables** would show as a long `execution`, which was among those four in one episode of runs 2 to 4. A wait for `mmap` came with one episode of 49 ms in run 1.

I had expected one cause with one long stall. Apart from the disk, no stage stood still: queues grew for hundreds of milliseconds while everything ran a little too slowly.

A quarter of the world on 6 cores of the same machine committed 85,000/s at 57 µs, with a worst window of 67 ms. The whole world on 24 cores took 87 to 97 µs minutes earlier, with 1.5 to 4.7% of steal. So an action costs half as much again
when all of the guest's CPUs are busy, probably because they share cores and caches, and a figure from a few cores does not predict the machine's.
