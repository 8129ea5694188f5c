# One credential took all of a leader's slots

**Found by** the work on [a reader that took shared capacity](reader-takes-shared-capacity.md), as a limit of that fix.

**How it showed.** On three nodes with one shard, one credential kept 36,000 checkouts in flight for 8 s. Of another credential's checkouts, sent one at a time, 100 of 144 got code 201.

**Cause.** The limits of the router and the leader counted calls without their credential: the slots, the queued bytes, the calls of a book, and the standing queue.

**Fix.** Every call carries a hash of its credential. Each fixed limit is followed by a reserve, in which a credential's own calls count twice, so a sole credential has exactly the limits that it had.
A standing queue admits a credential that holds less than an equal part of its limit. In the same run, 0 of 57 checkouts got code 201. The flood got 74,305 successful responses, against 79,946.

**Cost.** A call's frame has up to 5 more bytes, and the router and the leader update a hash table for each limit. With many credentials a leader holds up to a quarter more calls.
The queues are still in order of arrival: beside the flood, a checkout took up to 0.97 s. With `--scale 0.1 --stored-scale 0 --duration 20s`, `peak` committed 5,989 actions a second before and 6,014 after,
and `overload` 10,504 and 10,439. All four are within 0.3% of the offered rate. The machine's load average was above 60, so their latencies and CPU times are not comparable.

**Tests.** `TestOneCredentialLeavesAReserveOfEachLimit`, `TestStandingQueueOfOneCredentialAdmitsAnother`, `TestOneCredentialLeavesCheckoutSlotsInTheRouter`, `TestQueriesIdentifyTheirCredential`,
`TestCallsIdentifyTheirCredential`, `TestQueryContextIdentifiesItsCredential`.

One caller could still take the checkout slots of its own credential, which [was fixed later](credential-took-all-session-slots.md#one-stream-took-its-credentials-slots).

**Later.** [The tree of reservations](../design/reservation-tree.md) replaced this mechanism, and has the current tests and figures.
