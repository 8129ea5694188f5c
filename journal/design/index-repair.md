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

A gap starts where an earlier run ended, which is the end of a segment in the catalog. So the first record of some segment lacks its posting, even if the gap is shorter than a page. A check reads one page and a few nodes for each segment.

Archived runs had a `level` that was always 0. It now stores the result. A job that has checked its inputs writes 1, and a replica proposes a checked run again with 1, so no start repeats the check. A run of level 0 is not merged or fetched,
and replaces no local file, until it has passed. A run that an old leader writes during an upgrade or after a rollback has level 0, and is checked in turn.

## Repair

A replica indexes the run's pages into temporary local runs, merges them into the archive with a copy of the old catalog, and proposes the result with a higher level. Every replica that finds the fault does so, and the first result wins.
That triples the reads of a rare event, and needs no leader, which nodes without the flag do not track. Only the gap could be indexed instead, but a merge needs inputs with disjoint ranges, and the whole range also serves a damaged run.

A missing or wrong object starts the same repair. The failed read is repeated before each step, and the repair ends if it succeeds.

While a gap is known, searches that may need the run fail with code 200. The apply queue still searches it, as all replicas do, or it could never apply the repair.

A replica that has fetched a gap may have no archive any more. It checks its first local run at each start, in the background, and replaces it from its own segments.

## No new cluster version

A run of the same pages was refused, and is now taken if its level is higher. No earlier release writes such a level, so no old entry changes its effect. An old replica ignores the entry, and keeps a run with the same boundaries, so
both take the same later proposals. Once it is upgraded, it finds the gap itself. The old rules could not replace the only run of a merged shard's closed log, which never gets another page.

## Evidence and cost

57a4dd7e was made to lose 88 of 100 transactions from its index, on three processes. During an upgrade, node by node, the status reported the gap. All 100 were then listed, also after a rollback and a second upgrade, and no repeat executed again.

For a run of 33 segments of 1 MiB, with a store in memory and on a machine with a load average of 55, the check took 85 reads and 10 ms, and the rebuild 0.41 s. Each is one run.

## Open

- A run whose catalog is lost is reported, but not rebuilt: other shards have objects with the same numbers, and a page does not name its shard. `TestKnownIssueRunWithoutItsCatalogIsNotRebuilt` shows it. Its failed read also holds back the repair of other damaged runs of that log.
- Until the check has reached a gap, answers are as wrong as before the upgrade. So is the check of a UUIDv7 in the gap whose time is later than the run, until the repair, and in a merged shard's closed log until a restart.
- The check of a fetched run waits for the first start with all segments. It knows only the replica's own segment size, so it can miss a gap shorter than a segment that a replica with another size wrote.
- Requests that have executed twice stay so.
