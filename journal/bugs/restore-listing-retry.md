# One failed listing ended a restore

**Found by** a review (by a model) of the restore's retries.

**How it showed.** A restore outlasted a bucket's short outage during a read, but not during a listing.

**Cause.** `retryingStore` wrapped only `ReadObject`.

**Fix.** It also repeats a listing for 30 s. A refused credential or a missing bucket still fails at once.

**Cost.** A bucket at an unreachable address is reported after 30 s.

**Test.** `TestFailedListingIsRepeatedUnlessItIsRefused`.
