# Queries of a slow archive delayed those of local history

**Found by** a model, in [the same fix for lookups](lookups-behind-a-slow-archive.md).

**Cause.** All queries shared one queue and 12 workers, and a query kept its worker while it waited for the archive.

**Fix.** A query first reads only local files. If it needs a deleted segment, it runs again from a queue of its own, on 2 goroutines and on the 7 workers that lookups of the archive use. Lookups have priority on those.
Separate workers for each kind were not built: 18 tasks would wait for the archive's 8 reads, and reach its timeout of 1 s at half the latency.

Median of five queries of local history on three nodes, one run each on a busy machine:

| Latency of the archive | Connections that list archived history | Before | After |
|---|---|---|---|
| 300 ms | 40 | 2,093 ms | 9 ms |
| 300 ms | 200 | 3,714 ms | 10 ms |
| No answer, after 4 s | 40 | 23 ms | 11 ms |

An archive that does not answer never had this effect for long, because the ninth read fails the rest after 1 s.

**Cost.** A query of the archive repeats its local part, and is refused as overload if 1,024 are waiting. While repeats saturate the archive, such queries run two at a time.
Queries of records above 1 MiB still run one at a time on a node, whether they read the archive or not.

**Tests.** `TestQueryReleasesItsWorkerBeforeItReadsTheArchive` fails without the fix. `TestBlockedReadsOfTheArchiveLeaveWorkersToLocalQueries` tests the limits.
