# The examples missed a lease that had ended within a gap

**Found by** an independent tester (a model) of the clients, by reading.

**Symptom.** After a gap, the Go example kept a player whose lease had been revoked, until an action was refused. The C++ and C# examples read the status and ignored it.

**Cause.** It compared only the epoch, which changes at a takeover but not when a lease ends otherwise.

**Fix.** All three also require that the status has a session.

The tester also read that the conformance suite's Go driver reported a `resolve` that was never sent as committed. It now replies with the error.

**Cost.** None.

**Test.** `TestGapRevealsALeaseThatHasEnded` fails without the fix. That path of the C++ and C# examples has no test.
