# One lifecycle for a replica

**Problem.** A replica's state followed from `raft == nil`, `applier == nil`, `isStopped`, `isOpenDeferred`, `initialStateError` and `damageLevel`. Three files each set some of those to get a voter without
a state machine. A design review found no place that said which combinations exist. One was unintended: a replica that awaited its initial state still had an applier, and so counted as blocked by a full disk.

**Choice.** One `phase`, a table of the allowed transitions, and one function that makes them and releases what the next phase lacks. Any other transition panics with its phase and event.
The three kinds of voter without a machine share `without_machine.go`.

Suspicion and latent damage are not phases. The first is durable and outlives an open, and the second can be reported while the machine opens. As phases, they would have doubled the table twice.
The close of an earlier machine is no phase either, because the replica goes on voting meanwhile.

**Heartbeats.** Damage, the applied and the replicated index and the log's bounds travelled in Raft's `LogTerm`, `Index`, `RejectHint` and `Commit`, and were passed on to the library. They now have
fields of their own, as has the log term that a vote repeats. That adds 6 bytes to a heartbeat, its response and a vote, and nothing to an append or an acknowledgement.

**Tests.** `TestTransitionTable` has every pair of phase and event. `TestPhaseScripts` and `TestPhasesOfAReplicaWithoutItsInitialState` follow real replicas through eight scenarios.
