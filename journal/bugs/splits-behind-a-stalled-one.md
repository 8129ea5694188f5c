# Shards whose splits followed a stalled one were not repaired

**Found by** an independent tester (a model) of concurrent splits, before any release. Shard 2 lost its majority during its split, while shard 1 split on other nodes.

1. If shard 2 had logged its split, the child of shard 1 served without a record in the topology. It was not rebuilt when a node died. Once all replicas of its parent had moved, it stayed out of the status for good, with its data intact.
2. If it had not, shard 1 waited, and a drain of its node moved nothing.

**Cause.** The controller recorded splits only up to the first child that no node reported. I had thought that the cautious choice, since it keeps a parent's replicas until one has created the child. And no shard with a planned split moved for a drain, which used to last a second.

**Fix.** The controller records every split up to the last reported child, as the status already did. A parent without a majority cannot move, and one with a majority creates its child before it applies anything else.
A shard whose split follows one without a leader moves for a drain or for space, and no further split joins them. Its leader then replaces or withdraws the waiting proposal with each change of the voters, which become the child's.
Cancelling the waiting splits was rejected: a leader may log one at any time.

**Cost.** A change of the replica count still waits for those splits, since a split is never cancelled. The status names the unavailable shard, which `TestStatusNamesTheShardForWhichASplitWaits` checks.

**Tests.** `TestConcurrentSplitsTakeEffectAndAreRecordedInTheOrderOfTheirChildren` had asserted the wrong rule, and now asserts this one. `TestSplitWithoutALeaderAdmitsNoOtherAndBlocksNoDrain` and
`TestWaitingSplitIsProposedAgainOrWithdrawnWhenItsVotersChange` are new. Two of the tester's three scripts recognized their timing by the hanging split command, which is the bug. Copies that recognize it by the first child's missing leader pass,
and the one that was also run before the fix fails there.

## A stalled split that has a leader

A second independent tester (a model) blocked the drain again, in 3 of 3 runs. The first split's shard had a leader, but could not decide a payment with a shard that was down.
The fix had named one cause of a stall. Now a split also counts as stalled once it has been the first in the order for 20 s, whatever the cause.
Letting every waiting split move was not chosen, since replicas would then move in most ordinary series of splits during a drain.
`TestSplitThatCannotDrainItsTransactionsBlocksNoDrainOfANode` fails without this, and the tester's script passes. No tester has tried this change.
