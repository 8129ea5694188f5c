# A failed query had no Retry-After

Three independent testers (models) got status 503 without the header from queries of a shard without a majority.

**Cause.** The header came only from `retry_after_ms`, which queries did not set.

**Fix.** The JSON writer falls back to the delay of the code.

**Cost.** None.

**Test.** `TestFailedQueryHasRetryAfter`.
