# Checks after the fixes of the bugs of 57a4dd7e

Fourteen independent testers (models) worked on this code. Three looked for new bugs, nine tried to break a group of fixes, and two ran regression checks.
Each of the nine found something, mostly a regression or a remainder of the fix. So the last fixes, which no tester has tried, probably have such faults too: those of corrections (1d54fd0a, 2058cd42) and of backups (2ed5ebc1 to 99662c8f).

## Speed

`meridian bench peak --stored-scale 0 --duration 20s` at 60,000 actions/s, on an idle 32-core AMD EPYC machine, with the checker. Three runs each, alternating.

| Commit | p99, ms | Worst window, ms | Ledger CPU an action, µs |
|---|---|---|---|
| 57a4dd7e | 14.3, 13.3, 13.4 | 15.4, 14.3, 14.3 | 117, 114, 114 |
| 0fef866e | 13.4, 14.3, 15.2 | 14.3, 16.3, 23.3 | 115, 122, 118 |

The median CPU is 3% higher, and just outside the earlier range. That includes 7e4cd7d5, and the cause was not looked for.

One run each of 0fef866e for 40 s, which compresses the faults, with `--stored-scale 0`. The checker passed in all, and no call was unanswered.

| Workload | Committed a second | p99, ms | Worst window, ms |
|---|---|---|---|
| `market-crash` | 73,692 | 15.6 | 17.4 |
| `frozen-instance` | 59,988 | 14.2 | 15.3 |
| `rack-loss` | 59,712 | 20.2 | 98.8 |

## Records and scripts

| Check | Commit | Result |
|---|---|---|
| The external history checker, 12 new seeds of 120 s, half with five replicas | c0811085 | No violation in 3.3 million attempts, 662,022 transactions and 136 faults. Five runs had a redundant archive. Four with resharding omit the check of quorums |
| The 146 scripts of earlier bugs | 694441bb | 142 pass, three pass after an adaptation, and one shows a known issue |
| 45 of those, for losses, backups and upgrades | 99662c8f | All pass |
| The 47 scripts for the losses, wrong answers and security holes of 57a4dd7e | 07587b48 | 46 pass. One passed on 694441bb once it created the file that confirms a redundant archive |

The adapted scripts compare `lease_version`, reconnect after a node has closed a connection, pass the tag `slow`, or create that file.

## What went wrong

- The first full run of the tests failed in three packages. Two could not build a binary, because I had deleted files of Go's build cache meanwhile to free the disk. The third was [a race in a test](../bugs/sdk-tests-depended-on-speed.md#a-later-failure).
- A new guard [masked a planted bug](../bugs/false-404-opened-a-gap.md), and another planted bug no longer compiled.
- I committed the fix for [slow targets](../bugs/drain-chose-a-slow-node.md) before I had read its test's result. It did nothing without sites, which 722f2aa6 corrected.
