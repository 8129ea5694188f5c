# A follower's own checkpoint used the reserve of a full disk

**Found by** an independent tester (a model), before any release.

**How it showed.** A follower with a backlog of changes to large offline accounts and 40 MiB of free space wrote its disk down to 0, in 4 of 4 runs. After a restart its replica could not open until space was freed. Nothing was lost.

**Cause.** The host starts no checkpoint below 64 MiB. [A follower's own checkpoint](../design/cold-memory.md) is started by the state machine, which did not know of that rule.

**Fix.** The host offers the machine that chance only while it has measured enough space. On an exhausted disk the backlog therefore pins its memory, as it did before.

**Test.** `TestMachineOnAnExhaustedDiskGetsNoChanceToSaveItsOwnCheckpoint` fails without the fix. The tester's script passes in the form that restarts the follower on the full disk.

## A write in progress used the reserve

In the script's other form, another file takes the space while the follower works off its backlog. The disk still reached 0, and the restarted replica could not open. The log named the checkpoint's staging file:
the rule of 64 MiB only keeps a checkpoint from starting.

**Fix.** The file system of the state machines checks the free space after each 256 KiB of a file, and lets the write wait if it would leave under 16 MiB. Small files and Pebble's manifest may use the rest, and an Open needs no others.
Aborting the checkpoint instead would not cover compactions or the history, and Pebble cannot take a failed write.

**Cost.** One `statfs` for each 256 KiB. A checkpoint that would just have fitted now waits for space, so the reserve is small: it has 112 of the 128 MiB at which a node stops taking entries.

**Test.** `TestLargeFileWaitsAndLeavesTheReserveToSmallOnes`. The script failed with the earlier binary, and passed in 3 of 3 runs, in which the replica opened and replayed its log on the full disk.
