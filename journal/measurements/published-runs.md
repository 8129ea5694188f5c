# The published runs on one machine

[The manual](../../docs/performance.md) mixed the figures of five releases, [which are kept here](earlier-published-figures.md). These are all runs that replaced them, in order, on six fresh 32-core AMD EPYC guests.
All have `--stored-scale 0`. "Unchecked" is `--skip-verification`. Steal is in CPU seconds, beside the seconds of the whole command, with its import and check; it may all have fallen into the load.
No run reported a violation, an unknown outcome or a lost session.

## Runs

| Commit | Command | Seed | Committed/s | p50, p99, worst window, ms | CPU, µs | Steal in seconds |
|---|---|---|---|---|---|---|
| 8a463bdd | `peak --rate 240000 --duration 60s` | 2981843438 | 239,853 | 20, 432, 934 | 79 | 28 in 169 |
| 8a463bdd | `peak --rate 200000 --duration 40s`, unchecked | 3242560288 | 200,022 | 14, 43, 79 | 82 | 17 in 60 |
| 8a463bdd | `four-actions --rate 200000 --duration 10s`, unchecked | 2189756596 | 200,000 | 14, 36, 39 | 48 | 0 in 30 |
| 8a463bdd | `four-actions --rate 240000 --duration 10s`, unchecked | 114918923 | 239,996 | 15, 30, 33 | 41 | 0 in 28 |
| 8a463bdd | `four-actions --rate 220000 --duration 30s` | 186953092 | 220,000 | 13, 25, 31 | 43 | 2 in 96 |
| 8a463bdd | `four-actions --rate 220000 --duration 30s` | 589179706 | 219,998 | 13, 22, 35 | 42 | 1 in 94 |
| 8a463bdd | `four-actions --rate 220000 --duration 30s` | 2311151138 | 219,999 | 17, 47, 63 | 47 | 10 in 101 |
| 659c56b8 | `many-instances --scale 0.3 --duration 30s` | 3222944844 | 180,004 | 24, 115, 150 | 108 | 33 in 195 |
| 659c56b8 | `many-instances-restart --scale 0.3 --duration 30s` | 1831408291 | 178,102 | 51, 1999, 3080 | 111 | 8 in 170 |
| 659c56b8 | `peak --duration 30s` | 1734256494 | 59,936 | 8, 13, 14 | 115 | 0 in 69 |
| 659c56b8 | `peak --with-notifications --duration 30s` | 3139600521 | 60,021 | 8, 13, 14 | 116 | 0 in 70 |
| 659c56b8 | `peak --with-catalog --duration 30s` | 951817898 | 59,923 | 8, 13, 15 | 114 | 1 in 70 |
| 659c56b8 | `market-crash --with-notifications --duration 40s` | 3086210304 | 73,703 | 9, 16, 24 | 100 | 2 in 92 |
| 659c56b8 | `frozen-instance --duration 40s` | 934621987 | 59,993 | 8, 14, 15 | 121 | 2 in 84 |
| 659c56b8 | `rack-loss --duration 40s` | 3341544744 | 59,752 | 9, 22, 70 | 126 | 1 in 86 |
| 659c56b8 | `cluster-restart --duration 40s` | 426468065 | 60,012 | 9, 6881, 8323 | 161 | 1 in 84 |
| 659c56b8 | `hot-wallet --duration 20s` | 644820690 | 99,965 | 9, 14, 20 | 56 | 0 in 40 |
| 659c56b8 | `transfers --duration 20s` | 692490026 | 399,773 | 13, 24, 25 | 23 | 3 in 65 |
| 659c56b8 | `contended --duration 30s` | 1571577898 | 81,698 | 9, 21, 32 | 104 | 1 in 76 |
| 659c56b8 | `gray-failures --duration 50s` | 2333825787 | 59,955 | 14, 309, 741 | 139 | 3 in 103 |
| 1af0c3dd | `cluster-changes --duration 55s`, unchecked | 1707948115 | 60,046 | 11, 20, 24 | 161 | 23 in 82 |
| 1af0c3dd | `site-loss --rate 60000 --duration 60s`, unchecked | 3347621702 | 59,903 | 81, 627, 987 | 100 | 2 in 73 |
| 1af0c3dd | `peak --scale 0.25 --rate 85000 --duration 10s`, unchecked | 548581037 | 84,960 | 28, 89, 98 | 64 | 0 in 20 |
| 1af0c3dd | `peak --scale 0.25 --rate 120000 --duration 10s`, unchecked | 1141119248 | 117,046 | 178, 1884, 1974 | 50 | 0 in 20 |
| 1af0c3dd | `overload --scale 0.25 --rate 85000 --duration 30s` | 3019501111 | 78,114 | 709, infinite, infinite | 63 | 1 in 97 |
| 1af0c3dd | `slow-node --duration 50s`, unchecked | 863972144 | 60,044 | 12, 58, 95 | 131 | 4 in 69 |
| 1af0c3dd | `peak --rate 180000 --duration 60s`, unchecked | 3342364425 | 179,950 | 12, 28, 43 | 80 | 1 in 80 |
| 1af0c3dd | `hot-book-with-peak --duration 20s`, unchecked | 265660966 | 312,781 | 31, 3359, 3949 | 57 | 1 in 59 |
| c0b49a88 | `peak --rate 150000` | 2768730298 | 149,930 | 91, 11534, 18219 | 108 | 1105 in 267 |
| 6d71639 | `peak --rate 150000`, unchecked | 1573216134 | 149,949 | 27, 118, 179 | 93 | 575 in 150 |
| c0b49a88 | `peak --rate 150000` | 3105613549 | 150,008 | 13, 45, 120 | 91 | 164 in 226 |
| 6d71639 | `peak --rate 150000`, unchecked | 358597617 | 149,893 | 10, 27, 73 | 78 | 3 in 142 |
| c0b49a88 | `peak --rate 150000` | 3939736501 | 149,961 | 11, 18, 22 | 86 | 6 in 221 |
| 6d71639 | `peak --rate 150000`, unchecked | 239295877 | 149,871 | 9, 17, 29 | 80 | 5 in 142 |
| c0b49a88 | `peak --nodes 12 --rate 120000 --duration 30s` | 431287684 | 119,970 | 20, 33, 36 | 98 | 4 in 83 |
| c0b49a88 | `machine-loss --duration 40s` | 96105771 | 60,018 | 10, 135, 283 | 127 | 1 in 83 |
| c0b49a88 | `peak --rate 180000 --duration 60s` | 2593894481 | 179,891 | 16, 69, 109 | 93 | 276 in 165 |
| c0b49a88 | `peak --duration 30s` | 3934024637 | 59,919 | 10, 24, 30 | 143 | 149 in 79 |
| c0b49a88 | `quorum-loss --duration 40s` | 891702195 | 59,926 | 14, 11010, 12255 | 163 | 37 in 91 |
| c0b49a88 | `rolling-restart --duration 40s` | 1473992057 | 60,041 | 10, 21, 44 | 147 | 9 in 87 |
| 9e48f08 | `peak --duration 30s`, unchecked | 2207021187 | 59,991 | 10, 37, 46 | 282 | 4 in 47 |
| c0b49a88 | `aged --duration 30s` | 3231731283 | 59,844 | 9, 15, 17 | 134 | 2 in 71 |
| c0b49a88 | `cluster-changes --duration 55s` | 2980107207 | 60,008 | 11, 18, 20 | 145 | 8 in 109 |
| c0b49a88 | `slow-node --duration 50s` | 4142387280 | 60,012 | 12, 66, 155 | 142 | 10 in 102 |
| c0b49a88 | `hot-book-with-peak --duration 20s` | 4057818079 | 318,425 | 94, 3932, 5472 | 62 | 53 in 109 |

The ledger had 12 cores for `four-actions` and `transfers`, and 6 at `--scale 0.25`.

## Runs that failed

- **`peak --rate 180000`, the first run of c0b49a88,** had 1,704 s of steal in 510 s. In its last seconds it committed 75,000 to 225,000/s and left calls unanswered. Its audit ended, and my timeout then stopped the checker, so it has no verdict.
  My script took that for a missed limit and lowered the comparison's rate to 150,000/s. So the highest rate that holds for 120 s on a quiet host was not found. The lost time cost the repetitions of the † and ‡ rows, and `--with-operations`.
- **240,000/s** had 21 slow seconds of 60, the worst from second 10 to 17. Its slowest 1% waited 528 of 680 ms for admission. The cause was not found. At 200,000/s the worst second waited for syncs.
- **`hot-book-with-peak`** fell behind in both runs, with 229,700 and 235,100 sells/s and one election each. In the first, the slowest 1% spent 3.0 s in retries and 0.8 s in admission.
- **Growth from three to six nodes** of 2 cores, offered 260,000/s (1af0c3dd, unchecked, 37 s of steal), reached 1.23 times the earlier rate, with 128 to 608 clients a node. The target is 1.7. Commit d5804d57 came later.
- **Four hot books at 130,000 sells/s** on nodes of one core (1af0c3dd) exceeded the whole cluster, and p99 stayed at 19 to 32 s. That was no test of placement.

## Against earlier builds

At 150,000/s, **this release uses about 9% more CPU than 6d71639**: 86 µs against 78 and 80 in the runs without steal, and its median is 2 ms longer. Only this release's bots wrote a record. The worst windows, 22 ms against 73 and 29, are too few to rank.
With 12 nodes it takes 98 µs, where 6d71639 took 148 on another day. The baseline 9e48f08 takes 282 µs at 60,000/s, against 143 on the same guest under steal, and 115 on a quiet one.

## PostgreSQL

| Variant | Sweep, 6 s each: clients, actions/s, p99 in ms | Alternating runs: actions/s, p99 in ms, µs |
|---|---|---|
| Quorum commit | 24, 10,901, 8; 32, 12,963, 17; 40, 12,854, 31; 48, 12,533, 46; 64, 12,805, 73 | 13,355, 18, 526; 14,370, 16, 484; 14,247, 16, 494 |
| Early release of the book's lock | 64, 18,156, 8; 128, 18,488, 22; 192, 17,271, 36 | 15,794, 27, 581; 17,722, 23, 521; 16,552, 23, 559 |

PostgreSQL was half again as fast as in [the first comparison](first-release-runs.md), so the ratio fell from 21 to 15. Against its best figure here, the ratio is 12.

## A year of history

Two runs of `BenchmarkAged` on 9ef10b0d had 12 cores each and their files in tmpfs, while the path costs used the other 8 cores and the disk. Steal was 161 s in 837 s. One had steps at 5 and 100 million actions, and the other a single step at 200 million,
so that both ended within 15 minutes. [The manual](../../docs/history.md#figures) has the table. Files, restart and rebuild are level. The RSS rises by 44 to 53% to about its limit, and the filters from 1 to 41 MiB.
The worst windows at 5,000 actions/s were 44, 15 and 12 ms. 60,000 actions/s on twelve aged shards was not run.
