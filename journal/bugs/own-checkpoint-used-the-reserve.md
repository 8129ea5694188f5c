# A follower's own checkpoint used the reserve of a full disk

**Found by** an independent tester (a model), before any release.

**How it showed.** A follower with a backlog of changes to large offline accounts and 40 MiB of free space wrote its disk down to 0, in 4 of 4 runs. After a restart its replica could not open until space was freed. Nothing was lost.

**Cause.** The host starts no checkpoint below 64 MiB. [A follower's own checkpoint](../design/cold-memory.md) is started by the state machine, which did not know of that rule.

**Fix.** The host offers the machine that chance only while it has measured enough space. On an exhausted disk the backlog therefore pins its memory, as it did before.

**Test.** `TestMachineOnAnExhaustedDiskGetsNoChanceToSaveItsOwnCheckpoint` fails without the fix. The tester's script passes in the form that restarts the follower on the full disk.

**What remains.** In its other form, another file takes the space while the follower works off its backlog, and the disk still reached 0 in the one run after the fix. The node resumed once space was freed, and the audit passed.
Probably a checkpoint or a compaction had begun before; I did not confirm that. Neither stops for the reserve, and a follower now has one in progress for most of such a backlog. No test shows this.
