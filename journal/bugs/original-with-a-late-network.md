# A rebooted original whose network was late stopped its copy

**Found by** an independent tester (a model) of the cluster.

**How it showed.** The original's machine was off while a copy took over. It booted without a network for 3 s, and the healthy copy then exited.

**Cause.** The only guard was the original's lookup of 1 s at its start. Peers admitted every new lineage.

**Fix.** If a new lineage does not descend from the current one, a peer first probes the node's other known addresses, and refuses it if the current lineage
answers. It compares the lineage, because two addresses may reach one process. The refused process exits unless another peer has
accepted it: that peer stops the other process, and an exit would leave neither.

**Limit.** A peer that cannot reach the copy admits the original, as in any takeover. A peer that is cut off together with a rebooted original can stop
a copy that restarts and reaches it first.

**Cost.** Such a takeover takes up to 1 s longer for each silent address, of at most two. Node protocol 4 has a new control byte.

**Test.** `TestRebootedOriginalIsRefusedOnlyWhileItsCopyAnswers`.

## A refused original still stopped the copy

**Found by** an independent tester (a model) of the cluster. With the link between the copy and one peer cut, the original booted, and then neither process ran.

**Cause.** One peer refused the original at once, and it exited. The other's probe timed out 1 s later, and it then stored the lineage of a process that had ended.

**Fix.** The handshake that started a probe admits nothing. The result counts for the candidate's next handshake, within 10 s. A process that is refused between the start and the end of that second handshake can still
end after it was admitted, but that takes a refusal that is slower than a whole failed probe.

**Cost.** Such a takeover takes one more dial.

**Test.** `TestRebootedOriginalThatEndsDuringTheProbeOfItsCopyDoesNotSupersedeIt`.
