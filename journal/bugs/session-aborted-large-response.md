# With an open session, a slow large response never arrived

**Found by** an independent tester (a model) of the clients.

**Symptom.** A read of 20 MB at 1.5 MB/s ended Unknown after 30 s and 6 changes of node. Without a session it took 14 s. A slow large request was restarted in the same way.

**Cause.** A renewal waited behind the transfer and timed out. The SDK then changed its node, which restarted the transfer.

**Fix.** If a renewal fails while 64 KiB or more of a frame has arrived, or a request of 128 KiB or more awaits its first answer, the SDK keeps its connection. It opens a second one, which carries a copy of each renewal.
The first session call after the transfer closes it. The failure detector is unchanged, so a node that stalls within a transfer is still left after `FailoverTimeout`.

Only suppressing the change of node was rejected without a trial: a node stops reading a stream with 1 MiB of unread responses, so the session could expire during the transfer.

**Cost.** One more connection during such a transfer, also with `DisableRouting`, and one more atomic addition for each read of the socket. The first version [kept clients on a slow node](client-stayed-on-slow-node.md) and [hid revocations](renewal-link-hid-revocation.md).
The return to `PreferredAddress` after a failover can still restart a transfer once.

**Test.** `TestRenewalsDoNotAbortLargeResponse` and `TestRenewalsDoNotAbortLargeRequest` fail without the fix. `TestSessionIsRenewedIfNodeStallsWithinResponse` covers the stall.
On real processes, the tester's read now takes 14 s and the session survives.
