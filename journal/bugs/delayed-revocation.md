# A delayed copy of a revocation ended a later session

An independent tester (a model) of the network found it. A link was cut during `revoke-session`, the retry succeeded, and the first attempt revoked the next session when the link returned.

**Cause.** The command sent the incarnation 0, "the current one", without a request ID.

**Fix.** From entry version 4 that form revokes nothing. Its error has the latest incarnation, which the command then names. A request ID would have needed a stored record
also for a close that finds no session, and would have left the form without an ID unsafe.

**Cost.** An operator's program that sent the incarnation 0 needs two calls.

**Test.** `TestCloseSessionWithoutIncarnationRevokesNothing`.
