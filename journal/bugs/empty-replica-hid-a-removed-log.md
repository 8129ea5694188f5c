# An empty replica hid the log of a removed one

**Found by** an independent tester (a model) of [the](moves-during-a-store-outage.md) [earlier fixes](new-nodes-kept-no-log-for-the-backup.md).

**Symptom.** During an outage of the store, a shard moved away from a node, started to move back, and lost its majority. The restore lacked 100 of 100 acknowledged actions, which the surviving nodes had.

**Cause.** Without a leader, the backup asks for all committed entries. `Host.FindEntries` took that limit from the present replica, which was empty, and then applied it to the removed one.

**Fix.** The replica that is read sets the limit. `TestEmptyReplicaDoesNotHideTheEntriesOfARemovedOne` fails without it.

**Cost.** None.
