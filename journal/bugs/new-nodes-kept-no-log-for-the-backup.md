# Nodes that joined while the backup was down kept no entries for it

**Found by** an independent tester (a model) of [an earlier fix](moves-during-a-store-outage.md).

**Symptom.** `backup --follow` was killed, all three nodes were replaced, and about 100 MB of log followed. The restarted command logged a gap, although no node had stopped and no limit was reached.

**Cause.** Only a `RetainLogs` call created a reader on a host. The new nodes released their segments after a checkpoint, so their logs no longer joined those of the removed replicas.

**Fix.** A leader sends the ID and the remaining timeout of each of its readers before every snapshot offer. A host that does not know the reader keeps all entries for it, within the usual limits, until its first call or that timeout.
A move thus does not prolong the retention for a backup that has ended. The tester's case then had no gap (one run).

**Cost.** A new kind of message between replicas, which earlier releases ignore. Both nodes need the fix.

**Test.** `TestSnapshotRecipientKeepsEntriesForTheReadersOfItsSender` fails without the fix.
