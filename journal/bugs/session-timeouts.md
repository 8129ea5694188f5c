# Sessions expired early, and their timeout had no maximum

Independent testers (models) of the ledger and of the clients' records saw code 301 about 850 ms after a renewal, with a timeout of 1,000 ms. A timeout of 250 ms could not be kept at all.

**Cause.** The expiry was the sum of the logged ticks plus the timeout, but the next tick also counts up to 250 ms from before the renewal.

**Fix.** From entry version 4 the expiry includes the longest tick. Only one tick can span a renewal, so no minimum timeout is needed. A session now ends up to 250 ms later than before.

A tester of overload noticed that `timeout_ms` could be 49 days, for which a revoked credential's leases would last. The maximum is now one hour, and the first election after the upgrade lowers longer ones.

`open_session` also had no fingerprint, so a reused request ID with another timeout succeeded. It now gets code 105, unless an earlier release stored the ID without one.

**Cost.** Up to 250 ms until a session ends, a lower maximum, and rules of entry version 4.

**Tests.** `TestSessionOutlivesTheTickThatBeganBeforeItsRenewal`, `TestSessionTimeoutIsAtMostAnHour` and `TestOpenSessionWithUsedRequestIDAndAnotherTimeoutConflicts`.
With complete records, the checker reports an early expiry.
