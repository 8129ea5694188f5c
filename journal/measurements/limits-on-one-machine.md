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
