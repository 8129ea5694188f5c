# The final check of the bug fixes

The product's code is that of 6d202f9d. It differs from 8f1e5324 in the end of a drain and in the probe of a local port, and from 621b7ead also in fixes of corrections and obsolete histories, and in an undone window of book reads.

## Independent tests

Eight testers (models) worked on real processes, for 25 to 80 minutes each.

| Build | Part | Finds |
|---|---|---|
| 6e3d0781 | One run of 61 minutes with a redundant archive, a continuous backup, 247 automatic splits, 233 merges and 369 faults. It had only 90 commits a second | No violation in 1.73 million attempts, and three restores matched. The backup had four gaps, each of the documented kind. A hung bucket ended a backup's start |
| 6e3d0781 | The SDKs, contracts and quotas, with 3.7 million actions | Starved retries, and failed health checks |
| 6e3d0781 | Corrections, backups and the archive | Six faults of corrections, a search that needed a lost index, and a missed mount point |
| 6e3d0781 | Power loss, failed syncs, large reads and old disks | Two ways for an obsolete history to survive, one with a loss, and an ignored sync |
| The fixes | Retries and the checks of records | One regression, which was undone, and three gaps |
| The fixes | Corrections | Five regressions, and an older rounding |
| The fixes | Members, rotations and forks | A fork that a rotation hid, and two waits |
| 8f1e5324 | The record of clients' requests: nine new seeds with three or five replicas. Two upgrades from 57a4dd7e under faults, each with a rollback and restores | No violation. A drain's wrong answer, and a chain of links to a mount point |

In that last check, one further run lost a port to another program. One upgrade was flagged four times, because the tester's checker applied the contract rules of version 8 before the switch. The two that passed began their contracts after it.
No tester has tried the fix of the drain. [Open bugs](../open-bugs.md) has what remains.

An independent reviewer (a model) checked the changed tests, and ran the 55 new ones 20 times on a busy machine. One [failed](../bugs/reserved-port-was-in-use.md), and one replacement was looser than its predecessor, which is back.

## Scripts of earlier bugs

At 8f1e5324, 75 of 79 pass. L23, H27, H29 and H36 lack the archive's marker file. Of the 96 that were fixed earlier, 92 pass. W21 is K24, W23 and S7 fail in their harness, and O4 lacks a backup's confirmed location.
Copies of those five that create the marker or the location pass at 6d202f9d.

## The README's commands on two cores

The demo passed twice, in 137 and 168 s with its build. The tests took 29 and 33 minutes in fresh clones, while the machine's other cores were busy, and **failed both times**:

| Build | Failure | State |
|---|---|---|
| 6e3d0781 | A [port was in use](../bugs/reserved-port-was-in-use.md) | Probably another program's |
| 8f1e5324 | The test of that probe | Fixed |
| 8f1e5324 | [Two concurrent corrections](../bugs/concurrent-applies-take-each-others-leases.md) corrected 17 of 40 accounts | Open |

## One machine

A 32-core AMD EPYC guest that ran nothing else, with `--stored-scale 0`. Latencies are in ms.

The three failures of the brief at 60,000 actions/s. The checker passed in all 21 runs, with no unknown outcome and no lost session. The first two builds alternated, in runs of 30 s. The last had one of 40 s, on another host.

| Worst window | 57a4dd7e | 6e3d0781 | 6d202f9d |
|---|---|---|---|
| `market-crash` | 19, 16, 16 | 16, 16, 16 | **5,997**, while the host withheld about five cores |
| `frozen-instance` | 15, 15, 15 | 15, 15, 15 | 20 |
| `rack-loss` | 75, 100, 144 | 111, 76, 111 | 43 |

`peak` without the checker, in alternating runs on that second host. *Withheld* is the mean number of cores for which the guest waited during a whole command, which for 6d202f9d includes its other workloads.

| Build | Rate | Committed, thousands/s | p50 | Worst window | CPU, µs | Withheld |
|---|---|---|---|---|---|---|
| 6e3d0781 | 240,000, 20 s | 207, 188, 128 | 189, 463, 4,686 | Unanswered, 14,615, unanswered | 97, 93, 117 | 2.3, 4.1, 6.2 |
| 6d202f9d | 240,000, 20 s | 240, 231, 240 | 75, 91, 20 | 2,163, 5,800, 103 | 88, 86, 79 | 4.9, 1.7, 0.0 |
| 6d202f9d | 60,000, 30 s | 60 | 10, 9, 9 | 23, 17, 15 | 147, 143, 123 | The same |

The steal hides any difference between the builds. A replay put the cost of [the checks of records](../bugs/action-used-a-damaged-item.md) at 0.7 µs an action.

## Twelve machines

The [question and method](limits-on-twelve-machines.md) are those of the earlier visits. No run had the checker, and every audit passed. [scale.md](../../docs/scale.md) has the rows of 621b7ead.

With one stopping node at 600,000 actions/s, its first three runs had a p99 of 618 to 864 ms and took 81 to 85 µs, against the published 87 to 358 ms and 70 µs of 120d8e7c on other machines.
So I alternated it with b5ec0d01, which precedes cluster version 8, on a new cluster for each run:

| Build | Committed, thousands/s | p50 | p99 | Worst window | CPU, µs | Elections |
|---|---|---|---|---|---|---|
| b5ec0d01 | 574, 600 | 95, 54 | 25,166, 1,032 | 34,865, 2,032 | 91, 79 | 2, 2 |
| 621b7ead | 598, 600 | 80, 65 | 1,130, 1,262 | 2,212, 6,455 | 83, 83 | 8, 8 |

Two runs of each show no cost beyond their spread, except perhaps the elections. They do not show whether the machines or the changes between 120d8e7c and b5ec0d01 explain the rest. That comparison was not made.
