# A new cluster waited for the dead target of its first move

**Found by** a developer (a model), who saw it once. Reproduced on five processes in the sites x, x, y, z and z, created with `--nodes 4`.

**How it showed.** Node 4 was killed when it became the target of the topology group's move to site z. Node 5 then joined there, but no shard started in the 40 s of the test, in 2 of 2 runs. The status said that enough nodes were up.

**Cause.** The shards wait for that move, and a move gets another target only once the first is dead, after two minutes by default.

**Fix.** Before the shards exist, a target that cannot take the replica is replaced at once by a node in an equally good site. The cluster was then available 1.6 s after the last join, in 2 of 2 runs.
A worse site was rejected, because the shards would start with a topology group that depends on one site. The cluster then still waits, and the status now says for what.
An independent tester (a model) found the same wait if the target died just after it had become a voter. A voter is now replaced in the same way.

**Cost.** None once the shards exist. **Tests.** `TestNewClusterReplacesTheDeadTargetOfItsFirstMove`, `TestNewClusterReplacesATargetThatDiesAsAVoter`.
