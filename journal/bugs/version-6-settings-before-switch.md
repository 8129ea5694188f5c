# Two features of version 6 applied before the switch

An independent tester (a model) of upgrades, restarts and rotation ran `placement merge-after` while a node of 1093685 led the topology group, after which every placement command was refused. They also created 21,000 credentials and rolled back, after which no join token could be printed.

**Cause.** Only the leader checked the version of a policy, and an old one stores fields that it does not know. A new leader then refused any policy with the field. The higher limit on credentials did not depend on the version.

**Fix.** The node that receives the command checks the version too, and only a change of the field is refused. The limit is 20,000 below version 6.

**Cost.** One more round trip to the leader for each placement command.

**Tests.** `TestMergeDelayThatAnEarlierLeaderStoredBlocksNoOtherChange`, `TestCredentialLimitOfVersion6AppliesOnlyAfterTheSwitch`. The check on the receiving node was run only with the tester's script, since it needs an old leader.
