# A feed behind a load balancer failed after one lost connection

**Found by** an independent tester (a model) of the gateway, in [an earlier fix](feed-retries-without-progress.md).

**How it showed.** The client reached only a TCP forwarder, which reset the connection once. `meridian export` failed after 141 s without trying the forwarder again.

**Cause.** `Feed` tried every learned address, for up to 20 s each, before it returned to a configured one.

**Fix.** The first retry, and every second one after it, takes a configured address.

**Cost.** If the configured addresses are silent, a failover waits one more timeout for each learned address that it tries: 6 s for the first, with one configured address.

**Test.** `TestFeedRetriesAConfiguredAddressBeforeALearnedOne`.
