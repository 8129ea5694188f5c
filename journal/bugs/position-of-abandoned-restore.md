# The feed accepted a position of an abandoned restore

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** A sealed cluster was restored, used, backed up again and restored again. `export --resume` joined the two restored histories.

**Cause.** Every position up to the cut was accepted, and the second cut was later than the first restore's transactions.

**Fix.** An unknown restore ID is refused at any time. So that valid positions keep working on another restore of the same backup, a position now has the ID of the earliest cluster that shares the history up to it. A record's position without an ID is [looked up](position-of-unrelated-cluster.md). A time alone says nothing about its history, and is judged as before.

**Cost.** One lookup when a feed starts from a record.

**Tests.** `TestFeedRefusesPositionsOfAnAbandonedRestore`.
