# The topology group trusted a checkpoint that was not durable

**Found by** an independent tester (a model) of power losses, by reading. It was not reproduced on processes.

**How it could show.** A process is killed between the rename of its checkpoint and the sync of the directory. The next one opens that checkpoint and drops
the log before it. A power loss then brings back the older checkpoint.

**Cause and fix.** `OpenMachine` did not sync the directory of the file that it had read. It does now.

**Cost.** One sync when a replica of the topology group opens.

**Test.** `TestOpenedCheckpointSurvivesAPowerLoss`.
