# A seed that missed a rotation's finish stranded the cluster

An independent tester (a model) of the fixes for rotation and large credentials killed a node during the finish, and restarted all nodes at new addresses with only that node in `--join`. They never found each other.

**Cause.** Until the finish, a client port presents the earlier root, which the other nodes no longer trusted. [The earlier fix](missed-finish-stranded-node.md) covered only the other direction.

**Fix.** A member's TLS server name states its signing generation, and the seed presents that generation's certificate if it has one.
Always presenting the seed's own signing generation was rejected: a member from before the rotation does not trust it.

**Cost.** None. A seed of 57a4dd7e ignores the name, and still has the fault.

**Tests.** `TestMemberReachesANodeThatIsOneStepBehind`, `TestMemberFromBeforeARotationReachesANodeUntilTheFinish`.
