# `status --wait` succeeded while a node was stopping

An independent tester (a model) of upgrades, restarts and rotation ran it after SIGTERM, once the node's `/healthz` had failed. It reported one tolerated failure and no warning.

**Cause.** The status did not read `NodeReport.stopping`.

**Fix.** Such a node's replicas are not settled and do not count toward the tolerated failures, it does not count as a relay, and a warning names it. The node also sets that flag before its health check fails; the two used to race.

**Cost.** `TOLERATES` drops at the signal, up to 8.5 s earlier than before.

**Test.** `TestStoppingNodeIsNeitherSettledNorTolerated`.
