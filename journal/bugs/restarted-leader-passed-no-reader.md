# A restarted leader passed no reader to new nodes

**Found by** an independent tester (a model) of [the](moves-during-a-store-outage.md) [earlier fixes](new-nodes-kept-no-log-for-the-backup.md).

**Symptom.** The command was killed, the later leader restarted, and all nodes were replaced. After about 80 MB of log, the restarted command logged a gap.

**Cause.** Readers are in memory, and only the leader sent its own.

**Fix.** Every replica sends its host's readers to the other voters when it applies a configuration change. The deadline stays the same. `TestNewReplicaInheritsAReaderThatOnlyFollowersKnow` fails without it.

**What remains.** The messages are not repeated until the next configuration change. A reader is still lost if all nodes that know it restart.

**Cost.** One small message for each reader and pair of voters at a configuration change.
