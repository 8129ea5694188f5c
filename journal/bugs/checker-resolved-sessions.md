# The checker reported a resolved `open_session` as a lost action

An independent tester (a model) of the ledger found it.

**How it showed.** On a cluster without faults, `meridian verify` reported a `durability` violation for a successful `resolve_request` of an `open_session`. The SDK sends one after an `OpenSession` times out.

**Cause.** The checker matched resolutions only with the records of actions. If a service's action shared the request ID, it compared the resolution with that record instead.
[The fix for lookups](checker-lookups-by-id.md) had covered only `get_transaction`.

**Fix.** Only a checkout and an `open_session` return an epoch. A resolution that returns one, while no recorded checkout with its request ID can have committed, is matched with the history by transaction ID.
Its result and timestamp must equal that record's.

A second tester (a model) showed that the alarm remained if a checkout reused the request ID and timed out, since the calls alone cannot tell which of the two was resolved.
Such a resolution is now matched by transaction ID too, and counts as the checkout's acknowledgement only if that ID is the checkout's.

**Cost.** The resolution of an unrecorded checkout is checked in the same way, so it no longer bounds that checkout's real-time interval.

**Tests.** The scenario of `TestCheckerCatchesEachCorruption` has both correct cases, and `notFoundCorruptions` has the checkout with a timeout and three wrong responses.

A third tester (a model) got the same alarm [when an instance set `without_session`](checker-role-of-a-resolution.md).
