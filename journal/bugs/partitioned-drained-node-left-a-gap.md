# A partitioned drained node ended the chain after 3 s

**Found by** an independent tester (a model) of [the](moves-during-a-store-outage.md) [earlier fixes](new-nodes-kept-no-log-for-the-backup.md).

**Symptom.** The command restarted while the drained nodes reached no peer. It logged a gap, although the links healed after 7 s.

**Cause.** Such a node answers health checks, but refuses `ReadLog` because it may lack a revocation. The command took that for a node without the entries.

**Fix.** That refusal counts as a missing answer. `TestGapWaitsForAPartitionedNodeUpToATimeout` fails without it.

**Cost.** While any node refuses in this way, a real gap starts its new chain after 20 s instead of 3 s. A partition longer than that still causes a gap.
