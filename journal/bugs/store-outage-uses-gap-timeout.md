# A store outage uses up the wait for a silent node

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** Drained nodes paused before and after an outage of the bucket of 22 s. The backup logged a gap of 36 s, although they still had the entries.

**Cause.** `follower.gapTime` kept running while the command waited for the store and asked no node.

**Fix.** At most 3 s of each wait for the store count. Restarting the timeout was not built: a store that is always slow would then prevent every gap, and so the next base.
With real processes, three drained nodes and an outage of 24 s, the command logged a gap before the fix and none after it, and the restore had every mint (one run each).

**Cost.** With a slow store and a silent node, a real gap takes up to eight attempts to confirm.

**Tests.** `TestStoreOutageDoesNotCountTowardsTheGapTimeout` fails without the fix. `TestGapIsConfirmedWithASlowStore` covers the bound.
