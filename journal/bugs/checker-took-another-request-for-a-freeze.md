# The checker took another request for the success of a freeze

**Found by** `TestBucketThatFailsKeepsEveryPromise` in CI, once. It reported eight reads that showed an open order after a freeze had succeeded. The call that it named as that freeze was an instance's `return`.

**Cause.** The random traffic reuses request IDs, and an action with a session and one of another type without are [two requests](../design/limits-of-security.md#two-results-under-one-id-k27). The checker keeps their calls apart, but the check of freezes looked in the session's chain.
So it timed the freeze from the other request's success, and never saw the freeze's own. The run's record was not kept, so the ledger's answers in it were not checked again.

**Fix.** It uses the chain of the freeze's record, as the other checks do.

**Test.** `TestSessionsActionWithTheRequestIDOfAFreezeDoesNotConfirmIt` fails with the same message without it.
