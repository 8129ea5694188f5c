# What grows with a shard's age

## Problem

[The first run](../design/archived-indexes.md#figures) of `BenchmarkAged` reached 11 million actions, and its last restart and third rebuild were over 20% above the first. Each was one sample.

## What grew

The benchmark now takes five samples, and also reports the new process's processor time and the bytes that it read, which depend less on the machine's other load.

| Cause | Evidence | Result |
|---|---|---|
| The rows. `aged` mints more items than it burns, so the benchmark grew the world with the history | After 5.3 million of its actions, the rows had 184 MiB and the history 57 MiB. A rebuild copies the rows, and a restart reads their newest tables, up to a third of the shard's memory | That is the size of the game, not its age. The benchmark now ages the history with mints of money, and runs `aged` for 20 s at each step |
| Noise | Five rebuilds at one age took 3.4 to 13.8 s, with 4,100 files on a busy disk | The median is reported |
| The copies of the filters of random request IDs, 2.1 bytes for each | 1 MiB at 5 million actions, and 20 MiB at 100 million | A split used to fetch them from the archive again. It and a merge now link them. A rebuilt replica still fetches them, in the background |
| The listing of an archive directory at each start | By reading the code | [It no longer holds the names](../design/unmounted-archive.md#cost) |

The effect of the last two changes on time was not measured: at these sizes it is below the noise.

## Figures

One shard on three nodes, with SeaweedFS, 16 MiB of local segments, a memory limit of 1 GiB, and a tenth of the IDs random. All shared eight cores with other jobs. The pages are of 50 records from the first 5 million actions,
after a restart of all nodes, at 20 ms for each read. The latency is that of `aged` at 5,000 actions/s, one shard's share of the game.

With segments of 34 KiB and all files on a shared disk, until that had too little space:

| Actions, millions | Segments | Load average | Files | History, filters, rows, MiB | RSS, MiB | Restart: time, processor, MiB read | Rebuild: time, processor, snapshot in MB | First page, median of 30, ms | p99, worst window, ms |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 6,860 | 30 | 966 | 18.8, 1.1, 11.8 | 760 | 344 ms, 174 ms, 151 | 2.2 s, 728 ms, 32.7 | 146, 53 | 22, 31 |
| 25 | 32,105 | 63 | 967 | 19.8, 5.2, 18.3 | 985 | 512 ms, 187 ms, 148 | 2.3 s, 905 ms, 33.7 | 245, 95 | 45, 56 |
| 100 | 126,244 | 70 | 967 | 19.6, 20.4, 20.0 | 1,043 | 354 ms, 160 ms, 153 | 3.0 s, 974 ms, 37.5 | 197, 63 | 34, 38 |

- Files, the history's size and a restart's work are level. Most of what a restart reads is not history or rows; it is probably the Raft log.
- The rebuild's median rose by 34%, and so misses the target of 20%. Its snapshot rose by 15%, with the rows. The rest is probably the doubled load of the machine, since a snapshot syncs each file, and the fetch of the filters. They were not separated.
- The RSS rises toward the heap's goal. The cache of filters is bounded by a sixteenth of the limit.

## Runs that failed

- At 40,000 actions/s of `aged` with its reads, one shard on these cores committed 22,000/s. Mints alone reach 350,000/s.
- The first ageing outran the archiver, which takes about 200 to 400 small segments a second. The load now waits for it.
- **60,000 actions/s within 50 ms was not shown.** Two runs of `aged` on 12 new shards and 20 cores, with segments of 1 MiB, had a p99 of 20 s and more, at load averages of 80 and 110. In the first the store refused every call, by a mistake in its setup, and the
  p99 was 28 to 42 ms in its last seconds. The second fell further behind until it was stopped. Neither had a control, so the archive is not excluded as a cause. The run needs an idle machine.
- **A run toward 200 million actions**, with all files in memory and an audit every few seconds, was stopped at 250,000 segments, about 175 million actions, when it took 20 GB. It has no measurement after its first step.
  One follower's history had stopped at segment 190,821, about four minutes earlier, with 8,804 receipts and no warning or error in its log. The other two went on, and grew to 3 GB each, of which 0.25 GB was history. Whether that process hung, crashed or was killed
  is not known, because its log was deleted before anyone read its end. A repetition found [a panic](../bugs/lost-failures.md), which is fixed.

## The collapse at 60,000 actions/s, with a control

**The p99 of 20 s was a lack of CPU. It does not occur with enough cores, and it occurs without an archive with too few.** These are single runs of `aged --stored-scale 0` with 98d9846c, on 12 new shards with segments of 1 MiB and
without the checker. The archive is SeaweedFS on the same cores, with `--archive-redundant --archive-local-size 4MiB`. No other process ran on those cores, but the disk was shared.

| Cores, for the nodes, the bots and the store | Duration, s | Archive | Committed/s | p50, ms | p99, ms | Worst window, ms |
|---|---|---|---|---|---|---|
| 20, as in the runs that failed | 60 | Yes | 59,988 | 9 | 25 | 36 |
| 10 | 30 | Yes | 59,939 | 20 | 61 | 98 |
| 10 | 30 | No | 60,018 | 17 | 48 | 69 |
| 5, with half the players | 20 | Yes | 39,756 | 3,310 | 10,879 | 10,945 |
| 5, with half the players | 20 | No | 48,030 | 639 | 5,374 | 5,439 |

The nodes and bots need about 100 µs an action, or 6 cores. At load averages of 80 to 110 on 32 cores, a fair share of 20 cores is 6 to 8, and an open loop above its capacity falls further behind each second.

The archive adds no wait, and on 10 cores no CPU to the nodes: 86 µs an action in both runs. But the store shares the cores in this setup. It took 2 to 4 cores in the first run, and about half of one in the fourth.
The probable reason is that with 4 MiB of local history most of the workload's history pages are read from it; its requests were not counted. The store refused one upload of the first run with an internal error.

Nothing was changed. **Not run:** 60,000 actions/s on twelve shards that are old as well.
