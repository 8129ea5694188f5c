# The time of a failover

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

A paused leader cost up to 530 ms, against a target of 350, and a killed one 60 ms, against 50. Machines whose round trip has a p99 of 25 ms, with rare pauses of
100 to 200 ms, must have no election. After a restart of all nodes, every group waited 750 ms before its first campaign.

## The election timeout

It was three times the longest recent gap, and at least 250 ms. That was too long after a pause, and too short before the first. In simulated time:

| test | 3 times, from 250 ms | 2 times, from 275 ms |
|---|---|---|
| 60 pauses of 220 ms, 1 to 2 minutes apart, on a slow network | 5 elections | none |
| Failover 20 s after the start, after 20 pauses of 110 ms | 488 ms | within 325 ms |
| Failover of a quiet group | 243 ms | 267 ms |

A fixed timeout was not tried: an overloaded machine has gaps above any that meets the target. The timeout of a new process now falls from 750 ms within 20 s, instead of in a minute.

## After a start

The preferred leader campaigns at once, and ranks first among equal logs. A replica that has heard no leader yet joins that election if its log is longer, and one
that has recovered from a reboot waits 75 ms. The first leader comes after 757 ms before, and within 250 ms now. In one run without this, three nodes won 9, 3 and 0 of 12 shards, so one replayed most of the logs.

## Real processes

`--scale 0.1 --stored-scale 0.1`, alternating with the first release on a shared 32-core machine with a load average of 50 to 215. The load decides more than the build does.
Each figure is the time until the slowest shard committed again, in ms, in one run.

| | first release | now |
|---|---|---|
| `machine-loss`: kill | 101, 43, 167 | 191, 183 |
| pause | 308, 297, 321 | 297, 298 |
| cut | 252, 272, 421 | 278, 278 |
| Six kills, both builds at the same time | 111, 167, 76, 185, 218, 230 | 97, 144, 169, 128, 299, 320 |
| `cluster-restart --duration 80s`, down for 1.3 s | 4,335; normal after 9.3 s | 3,090; normal after 2.2 s |
| `quorum-loss --duration 80s`, down for 20 s | 20,971; backlog 10.4 s | 21,185; backlog 6.3 s |

The new build also has the new admission controller, so the backlogs do not measure these changes.

**The kill misses its target, and was not improved.** In five runs, the peers saw the connection close 28 to 94 ms after the signal, and had a leader 6 to 29 ms later. Linux frees a
process's memory before it closes its sockets. A helper process that shares the address space would reverse that order. It was not built: it needs `clone` in assembly, and
does nothing for a machine that fails.

**`quorum-loss` is not limited by elections.** Its shards commit about 1 s after the restart begins. The rest is the backlog.

## On a quiet machine

`peak --stored-scale 0` on 3 nodes and 32 cores. The figures are `leaderless_seconds` of the slowest shard, in ms. `machine-loss --duration 40s` had 103 after the kill, 268 after the pause and 267 after the cut.
Three variants had two kills each:

| Variant | Resident, a node | Peers see the close after | New leaders after | `leaderless_seconds` | Longest stall |
|---|---|---|---|---|---|
| Unchanged, 60,000/s | 8.9 GB | 92, 71 | 98, 77 | 118, 100 | 112 |
| Heartbeats every 8 ms, and an election timeout of 35 to 70 ms | 8.9 GB | 82, 62 | 39, 40 | 104, 70 | 45 |
| `--scale 0.02 --rate 20000` | 1.5 GB | 10, 12 | 13, 15 | 22, 26 | 26 |

**The bottleneck is the kernel, which frees about 1 GB in 9 ms before it closes the sockets.** The election takes 3 to 6 ms. The short timeout meets the target, but the pauses of separate machines would cause elections, so it was not kept.
`leaderless_seconds` counts only actions that were due after the process had ended, so it includes that time in any case.
