# A copy of a directory took a failed probe for a stopped original

An independent tester (a model) of upgrades, restarts and rotation started a copy from before a rotation while that was in progress, and sent SIGTERM to another copy during its start. Each time the copy took over, and the healthy original exited.

**Cause.** The probe reports any failure as "not running". In the first case the original presented a certificate of the new root, which the copy had just received from its seeds and discarded. In the second the context had ended.

**Fix.** The start applies the keys of its cache and of its seeds before the probe, and ends if it was interrupted. The probe for an earlier release had the second fault too.
Refusing to start at any unknown certificate was rejected: another cluster may have got the node's old address.

**Cost.** None. A copy from before the rotation that reaches no other node's client port still cannot recognize its original.

**Tests.** `TestCopyFromBeforeARotationDoesNotStart`, `TestCopyThatIsStoppedDuringItsProbeDoesNotTakeOver`.
