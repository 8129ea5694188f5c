# History queries delayed actions on nodes with an archive

**Found by** an independent tester (a model) of the backup tools, in a check of [the fix for retries of archived requests](retry-logged-by-a-leader-with-all-segments.md).

**How it showed.** On nodes with `--archive` alone, 200 connections searched one account's history. The median latency of a mint was 1,064 ms with a random request ID, and 71 ms with a UUIDv7.

**Cause.** The lookup before such an action is a query. It took a query's slot on the leader, and waited in the node's one queue of queries. That fix extended this from `--archive-redundant` to every archive.

**Fix.** Lookups have their own slots, and two workers of their own. Two slow reads could block those, so a lookup that finds both busy also takes a turn among the queries, and runs on whichever worker is free first.
The same run then has 51 ms and 42 ms (one run each, on a busy machine).

**Cost.** Queries and lookups together can occupy 14 of a node's 16 or more background workers, instead of 12.

**Tests.** `TestActionWithALookupDoesNotWaitForQueries` fails without the fix. `TestLookupsUseTheWorkersOfQueriesWhileTheirOwnAreBlocked`.
