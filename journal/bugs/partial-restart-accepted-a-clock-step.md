# A restart of the time servers accepted a step of the clocks

**Found by** an independent tester (a model) of the core, at 8e4acb06.

**Symptom.** All five system clocks stepped by an hour, and the time rightly became uncertain. The three nodes of the topology group restarted together while the other two ran on.
All five then took the wrong time as exact: orders expired early, and timestamps were ahead for good.

**Cause.** A starting node polls only the servers, every 25 ms, and a running node polls once a second. So the three had a narrow median before they heard of the earlier time, and their confirmation ended the others' dispute.

**Fix.** For its first 2 s, a node takes its own median as exact only if it has heard from every node. It polls those that are missing, and adopts the time of one that runs.

Having the running nodes refuse the new time was not built. The restarted ones would still lead with it, and a frame does not say whether an operator has accepted a step.

**Cost.** If all nodes restart and one stays down, the first commit comes up to 2 s after the first nodes' start. Running nodes that are unreachable for those 2 s count as stopped.

**Test.** `TestRestartOfAllServersAcceptsNoStepWhileAnotherNodeRuns`.
