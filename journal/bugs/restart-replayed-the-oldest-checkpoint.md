# After a restart of all nodes, shards stalled for up to 10 s

**Found by** an independent tester (a model), on twelve machines that lost power for 2 s at 150,000 actions/s. Commits stalled for 9.4 s. `cluster-restart` showed the same on one machine.

**Causes.** The elected replica replayed up to 45 s of log, although another had a newer checkpoint. Replicas that loaded their accounts waited for the four locks of the block cache, and with cgo for the population of the heap. All followers then replayed at once, beside the clients' backlog.

**Fix.** The replicas of a group save their checkpoints in turn, and the one with the newest leads. The cache has four locks for each processor, the C heap grows without system calls, and followers replay on a quarter of the cores.
[The design](../design/restart-replay.md#serving-from-the-newest-checkpoint) has the phases, the options, the costs and what remains. The run on twelve machines was not repeated for this entry.

**Tests.** `TestReplicasSaveCheckpointsInTurn`, `TestReplicaWithTheNewestCheckpointLeadsAfterARestart` and `TestNoMallocArenaNeedsToGrow` fail without the fix. `TestShortestReplayStartsFirst`, `TestNumberOfFollowersThatStartToApply` and
`TestSmallCacheHasShardsForEveryProcessorAndKeepsItsSize` cover the rest.

`TestRestartedReplicasKeepEntriesForTheirReader` expected 120 entries, which held only for its seed: its helper repeats a write that a recovery fence interrupts. The schedule no longer draws random numbers, and one write then committed twice.
It now expects exactly the committed values, and still catches the planted bug `restart-forgets-log-readers`.
