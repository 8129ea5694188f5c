# A node that missed a rotation's finish never found peers at new addresses

An independent tester (a model) of upgrades, restarts and rotation paused a node during the finish, and restarted all nodes at new addresses. That node stayed cut off.

**Cause.** It asked its seeds with a join token, which pins only the earlier root. They presented the later one.

**Fix.** A member accepts a seed's certificate from any root that it trusts.

**Cost.** None. The tester's script no longer reaches the state, because the finish now polls all nodes first, so the test covers each pair of steps directly.

**Test.** `TestMemberReachesANodeThatIsOneStepAhead`.
