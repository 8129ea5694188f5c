# The default memory limit evicted online players

**Found by** the measurements of [100,000 instances](../design/many-instances.md), and listed as a limit.

**Symptom.** With 600,000 online accounts on a node, the cluster committed a third of its load, on a machine with 128 GiB.

**Cause.** The default was fixed at 4 or 8 GiB, of which the players got 42%. Beyond that, most actions read an account from the store, and checkpoints follow each other without a gap.

**Fix.** Accounts with a live lease may take 55% of the limit, so more frequent collections come before evictions. Without the flag, they may take 55% of half the cgroup or machine, and the heap goal follows the live heap up to that half.
A larger plain default was rejected again: a node grows its heap to its limit under any load, and several may share a machine. An account whose session has ended no longer counts as leased.

`peak --scale 0.6 --stored-scale 0 --rate 60000 --duration 25s --skip-verification` has 240,000 players of about 1 GB. One run each, with three nodes on 8 shared cores and their files in memory:

| `--memory-limit` | Commit | Committed/s | p99, ms | µs an action | Peak MiB |
|---|---|---|---|---|---|
| 1,536 MiB | Before | 53,100 | 11,200 | 131 | 1,744 |
| | After | 59,900 | 20 | 85 | 1,929 |
| 1,024 MiB | Before | 33,800 | 35,700 | 216 | 1,344 |
| | After | 44,800 | 23,300 | 172 | 1,587 |
| None, in a build whose default is 1,024 MiB | After | 53,200; 59,900 | 10,600; 770 | 85; 85 | 2,371; 2,294 |

The last two runs shared the machine with a full test run, and in the first the calls waited mostly in the bots. The original case with 600,000 players was not repeated.

**Cost.** A node whose players do not fit exceeds an explicit limit by more: 1.26 and 1.55 times, instead of 1.14 and 1.31. Its slabs keep their peak size, and an overload fills its queues.

**What stands in the way.** With 55% of the players resident, an action still costs twice the CPU. Reading rows is 22% of the profile, and the search for a clean account 6%.
Reading only the newest table of a row, as after a restart, took the reads from 18.6% to 16.2% in another pair of profiles, and the throughput stayed within the noise. It is in fdd57886, and removed in b923f5da.

**Tests.** `TestOnlyLiveLeasesUseTheLeasedMemoryLimit`, `TestOnlinePlayersUseTheReserve` and `TestHeapGrowsToTheCeilingOnlyWithTheLiveHeap`.
