# Three cases in which a continuous backup still lost entries after a move

**Found by** an independent tester (a model) of [the](moves-during-a-store-outage.md) [earlier fixes](new-nodes-kept-no-log-for-the-backup.md). None was a regression.

## An empty replica hid the log of a removed one

**Symptom.** During an outage of the store, a shard moved away from a node, started to move back, and lost its majority. The restore lacked 100 of 100 acknowledged actions, which the surviving nodes had.

**Cause.** Without a leader, the backup asks for all committed entries. `Host.FindEntries` took that limit from the present replica, which was empty, and then applied it to the removed one.

**Fix.** The replica that is read sets the limit. `TestEmptyReplicaDoesNotHideTheEntriesOfARemovedOne` fails without it.

## A partitioned drained node ended the chain after 3 s

**Symptom.** The command restarted while the drained nodes reached no peer. It logged a gap, although the links healed after 7 s.

**Cause.** Such a node answers health checks, but refuses `ReadLog` because it may lack a revocation. The command took that for a node without the entries.

**Fix.** That refusal counts as a missing answer. `TestGapWaitsForAPartitionedNodeUpToATimeout` fails without it.

**Cost.** While any node refuses in this way, a real gap starts its new chain after 20 s instead of 3 s. A partition longer than that still causes a gap.

## A restarted leader passed no reader to new nodes

**Symptom.** The command was killed, the later leader restarted, and all nodes were replaced. After about 80 MB of log, the restarted command logged a gap.

**Cause.** Readers are in memory, and only the leader sent its own.

**Fix.** Every replica sends its host's readers to the other voters when it applies a configuration change. The deadline stays the same. `TestNewReplicaInheritsAReaderThatOnlyFollowersKnow` fails without it.

**What remains.** The messages are not repeated until the next configuration change. A reader is still lost if all nodes that know it restart.
