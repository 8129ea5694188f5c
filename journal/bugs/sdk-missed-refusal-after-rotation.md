# No SDK told a game that a rotation had locked it out

**Found by** an independent tester (a model) of the clients.

**Symptom.** An instance still had its old credentials file at `authority rotate --finish --force`. 70 s later its session had expired, but `OnRevoked` had not run, and every call ended Unknown after 30 s.

**Cause.** The node ended the stream with code 102, but each SDK discarded that and relied on the next dial to be refused. That dial failed verification, which [counts as a stale address](stale-address-ends-session.md), so the token was never sent again.

**Fix.** An SDK keeps that refusal until its next connection, and reports it in place of the error of a failed round of dials. Counting a failed verification as a refusal again was rejected: one node that is down would hide it.

**A second cause.** Another tester paused game servers for 3 s across the finish, and 27 of 128 sessions still got no `OnRevoked`. The woken client's write failed first, which closed the connection with the refusal unread.
Every SDK now leaves a failed write to its reader. In that script, all 128 sessions then got it.

**What remains.** A client that has no stream at the finish gets no refusal from a node that it can verify, and cannot tell the rotation from a stale address. Its calls time out with the certificate's error.
No SDK can fix that without trusting a peer that it cannot verify: `TestLimitClientWithoutAStreamMissesItsLockout`.

**Cost.** None.

**Test.** The conformance test `TestRefusalThatEndsAStreamIsReportedIfNoDialSucceeds` failed for every SDK. In the tester's script, each now runs `OnRevoked` with code 102.
`TestRefusalIsReadAfterAWriteHasFailed` failed for Go and C++ without the second fix. Only the tester's script showed that cause in C#.
