# An expired token opened a stream while the cluster's time was unknown

An independent tester (a model) of the core restarted three nodes, one with a clock a day behind. That node accepted a token that had expired, and the stream
still committed a mint 10 s after the cluster had the correct time.

**Cause.** Without the cluster's time a node went by its system clock, and it turned the expiry into one timeout that it never examined again.
For the same reason a clock that was ahead refused valid tokens with a final code, and a stream outlived the correction of a fallback time that was behind.

**Fix.** A node without the time refuses a token that has an expiry with a retryable code, after waiting for up to 2 s from its start. Open grants are compared with the time
once a second. The creation of credentials and join tokens, and the record of a backup, need the time too, since they store it. A revocation does not wait.
A new cluster has no time until its initial nodes have joined, with a token that may expire, so until then it goes by the system clock.

**Cost.** While the time is unknown, `status` needs a token without an expiry; the refusal names the cause. Each open grant with an expiry has a goroutine.

**Tests.** `TestNodeWithoutTheTimeJudgesNoExpiry` and `TestOpenGrantFollowsAStepOfTheClock`.
