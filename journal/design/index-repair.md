# Finding and rebuilding an incomplete archived index

## Problem

Two releases could [replace an archived run with one that lacks postings](../bugs/index-replaced-without-its-postings.md). Its checksums are right, so nothing noticed, and merges and fetches carried the gap into other runs.
The segments are intact. A run that was damaged after all replicas had deleted their own could not be written again either.

## Finding a gap

Only the last was built. The other costs are computed.

| Option | Why not |
|---|---|
| Index all segments again, and compare | It reads the whole history of every cluster, harmed or not |
| Read all postings, and mark their pages | It reads a quarter of that, and needs 1 GB of bits for a shard's year |
| **Search for the first record of each segment** | |

A gap starts where an earlier run ended, which is the end of a segment in the catalog. So the first record of some segment lacks its posting, even if the gap is shorter than a page. A check reads one page and a few nodes for each segment, for 96 segments at a time.

Archived runs had a `level` that was always 0. It now stores the result. A job that has checked its inputs writes 1, and a replica proposes a checked run again with 1, so no start repeats the check. A run of level 0 is not merged or fetched,
and replaces no local file, until it has passed. A run that an old leader writes during an upgrade or after a rollback has level 0, and is checked in turn.

## Repair

A replica indexes the run's pages into temporary local runs, merges them into the archive with the segments of the old catalog or of [its copy](../bugs/run-without-its-catalog.md), and proposes the result with a higher level. Every replica that finds the fault does so, and the first result wins.
That triples the reads of a rare event, and needs no leader, which nodes without the flag do not track. Only the gap could be indexed instead, but a merge needs inputs with disjoint ranges, and the whole range also serves a damaged run.

A missing or wrong object starts the same repair. The failed read is repeated before each step, and the repair ends if it succeeds.

Each run has its own failed read, and a repair that cannot start passes its turn to the next run. A damaged run that the local files still cover is written from those, in a merged shard's closed log with the same range and a higher level.

A replica that has fetched a gap may have no archive any more. It checks its first local run at each Open, in the background, and replaces it from the segments. If some of those are only in the archive, the archiver does both.

## A run is not trusted before its check

The first version refused a search only after a check had failed, and [each Open forgot that result](../bugs/gap-forgotten-at-each-open.md).

| Option | Why not |
|---|---|
| Store a failed check in a marker file | Each kind of export has to carry it, an earlier release drops it, and the time before the first check stays open |
| Store it in the manifest | The same time stays open, and so does that until the entry commits |
| Check during Open | A node could not start in an outage, and new UUIDv7s would wait too |
| **Refuse until a check has passed** | |

A lost result now costs only availability, and the manifest already stores a passed check. Searches that may need such a run fail with code 200, and the leader does not log their requests. The apply queue still searches it, as all replicas do,
so no entry's effect depends on a replica's progress, and the repair can be applied.

A local run has no such level, and nothing says whether it was fetched. It is refused until its check if it starts at address 0, and overlaps an archived run that has not passed or that has a repair's level. Merges and replacements keep that level.
A cluster that has only had this release, and no repair, therefore never waits.

The cost falls on healthy upgraded clusters too. New random IDs and old queries wait for one check on each replica, and for as long as the archive, or a segment of an unchecked run, is unavailable. Nothing but the archive can tell such an ID from a repeat.
A cluster that has left its redundant archive waits for a check of local files at each Open.

These are single rolling upgrades from 57a4dd7e, of three processes with one shard and about 1,000 segments of 16 KiB, on a busy machine. The store was a Python server with 20 ms for each call.

| History | Longest pause of new UUIDv7s | Of new random IDs | Of those in the next rolling restart |
|---|---|---|---|
| In the archive, records of 1 KB | 0.15 s | 0.56 s | 0.17 s |
| In the archive, records of 100 KB, which span segments | 0.48 s | 8.7 s | 0.15 s |
| The same, copied back | 0.05 s | 0.05 s | 0.15 s |

## No new cluster version

A run of the same pages was refused, and is now taken if its level is higher. No earlier release writes such a level, so no old entry changes its effect. An old replica ignores the entry, and keeps a run with the same boundaries, so
both take the same later proposals. Once it is upgraded, it finds the gap itself. The old rules could not replace the only run of a merged shard's closed log, which never gets another page.

## Evidence and cost

57a4dd7e was made to lose 88 of 100 transactions from its index, on three processes. During an upgrade, node by node, the status reported the gap. All 100 were then listed, also after a rollback and a second upgrade, and no repeat executed again.

For a run of 33 segments of 1 MiB, with a store in memory and on a machine with a load average of 55, the check took 85 reads and 10 ms, and the rebuild 0.41 s. Each is one run.

## Open

- A UUIDv7 in a gap counts as new until the repair if its time is [within a minute of the present](../bugs/future-request-id-in-a-gap.md).
- The check of a fetched run knows only the replica's own segment size, so it can miss a gap shorter than a segment that a replica with another size wrote.
- A damaged run of an open log that the local files still cover is replaced only with the next sealed segment. [No query needs it](../bugs/search-by-time-needed-a-lost-run.md) meanwhile.
- Requests that have executed twice stay so.

## An index that 57a4dd7e had copied back without a checkpoint

A tester (a model) once saw a node refuse new random request IDs after an upgrade without `--archive`. That repeats, but neither the upgrade nor the check causes it. 57a4dd7e forgets a copied index that no checkpoint lists, so its state needs the archive again.
Three processes with 400 transactions copied their history back under 57a4dd7e, and were restarted one by one without the flag:

| Restart | New random ID, and old history | After a start with the flag, and another without |
|---|---|---|
| After 2 s, with 57a4dd7e | Code 200, and no warning | Code 200 again |
| After 2 s, with this release | Code 200, and the status names the remedy | Both succeed, with all records |
| After 70 s, with this release | Both succeed | Both succeed |

The refusal is required: without that index, a random ID cannot be told from a repeat. Nothing is lost, and this release copies the segments only after a checkpoint has the indexes. A node could index its local segments again instead of asking for the archive. That was not built.
