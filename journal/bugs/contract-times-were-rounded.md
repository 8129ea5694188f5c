# The C++ and C# SDKs changed the times of a contract

**Found by** a developer (a model), by reading.

**Symptom.** A C# step required a time up to 99 ns before the stored one, so a job could be delivered that much early. A courier's acceptance stores the terms again: C# then dropped those nanoseconds, and C++ turned a deadline in 9999 into one in 2262.
C++ also rounded the last 0.85 s before its limit up to that limit.

**Cause.** Both converted the stored text to their own type of time, and built preconditions and terms from that.

**Fix.** An acceptance copies the stored text of the deadline. C# keeps the remaining nanoseconds beside the `DateTimeOffset` for its preconditions, and C++ saturates exactly at 2^63 - 1 ns.
The times that a game reads still have the range and the resolution of its language's type. A precondition saturates in 2262 in every SDK, since that is the range of the ledger's time.

**Cost.** Two more JSON decodings of at most 1 KiB in a C++ acceptance.

**Test.** `TestCluster/healthy/contracts` of the conformance suite now has such times, and requires each step to equal the Go SDK's. It failed for C++ and C#.
