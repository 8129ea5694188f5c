# A committed open with notifications was reported as Rejected

**Found by** an independent tester (a model), with two processes that opened one location.

**Symptom.** In all three SDKs, about one open in five was Rejected with code 301, although it had started an incarnation and revoked the running instance.

**Cause.** The outcome of the subscription, which follows the open, became that of the open. It is [an earlier bug](sdk-open-session-rejected.md) on a later path.

**Fix.** Any failure after the open has committed is Unknown, with the code of its cause: a refused subscription, its end, a refused renewal, or the client's close.
For the last, the C# SDK threw the `SubmitException` that means that nothing was sent, and the Go SDK could return `ErrClosed`, which means the same.
The Go SDK also kept waiting for the subscription after a refused renewal, and called `OnRevoked` for a session that the game did not have. It now ends the open, as the others do.

**Cost.** None measured: only error paths changed.

**Tests.** The conformance tests `TestFailureBeforeTheSubscriptionLeavesTheOpenUnknown` and `TestRefusedRenewalBeforeTheSubscriptionLeavesTheOpenUnknown` failed for every SDK.
The first replaces `TestRefusedSubscriptionFailsTheOpening`, which accepted any error.
