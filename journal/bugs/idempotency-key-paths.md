# Idempotency-Key worked neither from a web page nor at Ledger/Call

An independent tester (a model) of the clients found both.

**Cause.** The preflight allowed only `Authorization`, and the generic JSON handler served `/meridian.v1.Ledger/Call`.

**Fix.** The preflight allows `Content-Type` and `Idempotency-Key`, `Retry-After` is exposed, and both paths have one handler, whose errors carry the tag.

**Cost.** None.

**Test.** `TestIdempotencyKeyWorksOnBothPathsAndFromAWebPage`.
