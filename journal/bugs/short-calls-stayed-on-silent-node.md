# Calls with short timeouts never left a paused node

**Found by** an independent tester (a model).

**Symptom.** With one call at a time and a `timeout_ms` below the failover timeout, every call of every SDK timed out for the whole pause.

**Cause.** Go and C++ recorded progress whenever all pending calls were on direct links, which also held once the last call had expired. C++ and C# also restarted the silence at each call that found no other pending.
[The earlier fix](sdk-silent-node.md) covered only the deadline of a Go context.

**Fix.** That progress needs a direct call. C++ and C# now add up the silence across calls and leave out the idle time between them, as Go does.

**Cost.** None measured. An SDK reads the clock once more when its last pending call ends.

**Test.** The conformance test `TestCallsWithShortTimeoutsLeaveASilentNode` failed for every SDK.
