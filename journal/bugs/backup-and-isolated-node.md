# One isolated node stopped every backup

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** With one node of three cut off from its peers, `backup --follow` logged "shard 1 has no leader" for as long as the partition lasted, and the restore lacked 39 s.

**Cause.** The command took the status of the first node that answered, and an isolated node knows no leader.

**Fix.** Each lookup starts at another node. If that status lacks a leader or takes 1 s, all nodes are asked, and their statuses are merged by topology version and Raft term. `backup`, bases, `seal` and `restore --old-credentials` share the code. The tester's case then lacked 0.9 s.

**Cost.** While a shard has no leader, each lookup makes every node collect a status.

**Tests.** `TestIsolatedNodeStopsNoBackup`.
