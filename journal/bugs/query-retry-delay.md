# A query's temporary failure had no retry delay

**Found by** three independent testers (models): without a majority, the queries and the feed had no `retry_after_ms`, and so no `Retry-After`.

**Cause.** The table of delays was private to the gateway, and the query service made its own errors.

**Fix.** Both use `routing.GetRetryAfterMs`.

**Cost.** None.

**Test.** `TestTemporaryFailureOfAQueryHasARetryDelay`.
