# A waiting `meridian merge` planned a cancelled merge again

**Found by** an independent tester (a model), who cancelled a merge while the first command's node hung, and then restarted that node.

**Cause.** The command repeats its request after a lost connection, and the controller could not tell the repeat from a new request.

**Fix.** The upper shard's record keeps the topology version of the last cancellation. A retry carries the version that the command saw before its first attempt, and is refused if that is
earlier. A check in the command alone would race with the cancellation.

**Cost.** Three protocol fields, which an earlier release ignores: while it leads the topology group or takes the retry, the merge is repeated as before.

**Test.** `TestRetriedMergeRequestDoesNotUndoACancellation`.
