# A leader that was cut off gave code 202 after 2.3 s

**Found by** an independent tester (a model) of network faults, in 7 of 12 cuts. The limit is 1.5 s.

**Cause.** The leader resigned after 750 ms without a quorum, and only then did its node's router begin its own 1.5 s.

**Fix.** If the node is isolated when its leader resigns, the router counts 900 ms as having passed. A resignation on any other node keeps the whole time, since an election usually follows.

**Cost.** If the cut heals within that time, calls on that node can get code 202 up to 900 ms sooner.

**Test.** `TestLeaderThatIsCutOffReportsNoQuorumWithinTheLimit`. It was not measured on real processes.
