# The checker applied `without_session` to an instance

**Found by** an independent tester (a model) of the checker.

**How it showed.** An instance resolved its own checkout with `without_session`, and `meridian verify` reported a lost action.

**Cause.** The field has no effect for an instance, but a record did not hold the caller's role.

**Fix.** The SDK records the role of its token in each request event, and the checker ignores the field for an instance.
That alone would have weakened the checker, which skipped a resolution that could concern either request of a shared ID. A successful one is now matched
with the history by transaction ID, also without the field.

**Option not built.** Accepting a session's result for any caller needs no role, but would pass a service that was told that its uncommitted action had committed.

**Cost.** 2 bytes for each recorded call. A record without roles still gets the alarm.

**Tests.** Five cases of `notFoundCorruptions` in `TestCheckerCatchesEachCorruption`. On real processes, the tester's case and 672 other sequences of calls passed.
