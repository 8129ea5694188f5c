# Limits on one machine

A 32-core AMD EPYC guest that ran nothing else, with `CGO_ENABLED=0` and default settings. The builds alternated, with new seeds. Steal is in CPU seconds over the whole command.

## `peak` at 240,000 actions/s

`--stored-scale 0 --duration 30s --skip-verification`. The targets are a worst window of 50 ms in every run, and 65 µs. **Both are missed.**

| Build | p50, ms | Worst window, ms | CPU, µs | The median's linger, ms | Steal |
|---|---|---|---|---|---|
| 98d9846c | 34, 20, 13 | 2,720, 70, 82 | 78, 77, 72 | 11.2, 6.2, 4.3 | 61, 35, 1 |
| cc024f41 | 14, 23, 12 | 67, 90, 55 | 78, 80, 76 | 2.5, 4.5, 2.2 | 4, 13, 0 |
| That, without [early writes](../design/self-imposed-waits.md) | 16, 18, 17 | 69, 196, 80 | 78, 78, 77 | 5.1, 6.1, 5.4 | 7, 14, 1 |

The earlier build had more steal in two of its runs, so its window of 2.7 s, which was admission and retries, proves little. In the pair without steal the CPU rose by 3.5 µs, and early writes are not the cause: with them it differs by -1.2 to +1.3 µs.
In every run of the new build the syncs were the longest stages of the slowest 1%. [The disk throttles at this rate](disk-stalls.md), and the profile has nothing left that is large.

## A restart of all nodes at 150,000 actions/s

`cluster-restart --stored-scale 0 --rate 150000 --duration 50s`. The checker passed the first run of d85a85b2, and the others had only the audit. Times are seconds from the nodes' start, except for the stall, which includes the 2 s of the outage.

| Build | Longest stall of a shard | Backlog answered | All calls normal | Longest wait | Unanswered | Steal |
|---|---|---|---|---|---|---|
| 98d9846c | 8.2, 8.0, 8.5 | 31, 25, 26 | never, 25, never | 32, 25, 27 | 12,790, 0, 8,172 | 63, 10, 7 |
| d85a85b2 | 3.8, 5.0, 4.2 | 10.0, 9.1, 7.6 | 19.3, 14.3, 11.3 | 10.5, 10.0, 8.1 | 0, 0, 0 | 52, 9, 1 |

So the last shard committed 1.8 to 3.0 s after the start, which meets the target of 3 s here. [Other runs](../design/restart-replay.md) took 4.0 to 4.7 s.
**Normal calls 10 s later are missed in two runs of three.** The p99 was below 110 ms from 10 s after the start in all three, but single seconds exceeded 50.

## Three times the capacity

`overload --stored-scale 0 --scale 0.2 --rate 75000 --duration 24s --ledger-cpus 12-15 --bot-cpus 0-9`, in the same alternation and with the checker in the same run. The second column is `peak` at 90,000/s for 8 s on those cores.

| Build | Committed/s in the overload | Offered 90,000/s | Uncommitted actions without code 201, of 1.6 to 1.9 million |
|---|---|---|---|
| 98d9846c | 75,100, 79,000, 88,300 | 79,400, 86,900, 89,100 | 165, 203, 592 |
| d85a85b2 | 70,100, 70,000, 67,000 | 64,600, 75,700, 77,600 | 8, 63, 6 |

The overload keeps 86 to 108% of that rate, so the target of 90% is missed once, and a few calls still lack an answer.
**Three nodes that share four cores commit about 13% less than before, in every pair.** I found that too late to attribute it. The candidates are the shorter checkpoint period, early writes, the lower bound of admission, and the accounting of work and memory.
On 24 cores the CPU of an action rose by at most 5%, and on twelve machines it did not rise.

A later series tried to attribute it: twelve builds in random order, three at a time, each with four cores for its nodes and six for its bots, under `peak --stored-scale 0 --scale 0.2 --rate 100000 --duration 10s --skip-verification`.
A sixth round had 830 s of steal, gave 11,000 to 62,000/s, and is left out. Its four lowest figures were of 2e323e58, 0015c185, b5ec0d01 and 76fd44ce.

| Build, in the order of the history | Thousands committed a second | Mean |
|---|---|---|
| 98d9846c | 71, 62, 71, 76, 68 | 70 |
| 2940987d | 68, 65, 79, 76, 74 | 72 |
| 8ad3dc4f, the bound on cold memory | 62, 64, 66, 72, 64 | 66 |
| d2a49450, early writes | 70, 67, 76, 60, 63 | 67 |
| 762bc5f5 | 67, 63, 69, 71, 64 | 67 |
| 2e323e58, the work budget | 54, 64, 65, 70, 63 | 63 |
| 0db9b047 | 66, 64, 72, 74, 67 | 68 |
| 76fd44ce | 69, 70, 68, 78, 65 | 70 |
| c49c269a | 58, 65, 70, 70, 70 | 67 |
| 0086118b, the shorter checkpoint period | 60, 61, 64, 65, 63 | 63 |
| 0015c185 | 58, 64, 65, 75, 65 | 65 |
| b5ec0d01 | 57, 64, 67, 74, 66 | 66 |

The loss is 6% in the mean here, and one build's runs differ by up to 24%. The bound on cold memory and the shorter checkpoint period each lower it in at least four of five rounds. Both fix bugs, so they stay, and this is their probable cost.

## Checks of 313d0adf

| Check | Result |
|---|---|
| The external history checker, four new seeds of 100 s | Three pass. The fourth rebooted all nodes just after it had wiped one, and so [waited for `confirm-disk`](../../docs/operations.md#confirming-a-disk), as it does on 98d9846c. The feed then ended early, so the checker reported over 100,000 violations, such as missing actions. A repeat waited again; with `confirm-disk` run before its check, only that wait was a violation |
| The scripts of the 79 bugs of 57a4dd7e | 74 pass, and four more once they create the file that confirms a redundant archive. O18 is open |
| The scripts of 96 earlier bugs | 91 pass. Three need [adaptations](checks-after-the-bug-fixes.md) that were not repeated, and O10 is a known issue. **H3 [fails again](../bugs/congested-node-waits-longer.md)** |
