# The C++ and C# SDKs lacked the fixes for host names

**Found by** an independent reviewer (a model), who read that C# had no TCP timeout, and by a developer (a model) who [compared the SDKs](../design/sdk-conformance.md).

**Symptom.** With eight unreachable IP addresses and one node under a name, a client took many rounds of dials or never connected within 30 s. In C#, an unreachable address took the whole 5 s of a dial.

**Cause.** Both tried the addresses one at a time in a random order, which [had failed in Go](host-name-with-refusing-address.md). [The overlap of attempts](host-name-with-unreachable-address.md) had not been ported.

**Fix.** Both have Go's order, overlap, timeout and rotation. The Go SDK rotated only after a failed dial, so it dialed a paused node again under the same name, for 5 s. All three now also rotate after a silence.

The first port marked the silent connection's own IP address at each suspicion, so a refusing next address was dialed for ever. A longer test showed that before any release. As in Go, the latest connection's address is now marked.

The first C# version took 2.5 s for a timeout on Mono, which needs a second to close a socket whose thread is in `Connect`, and did that on the event loop. Each such socket is now closed on a thread of its own.
A nonblocking `Connect` was not tried: by our reading of .NET, such a socket keeps emulating blocking calls afterwards, with one more wakeup for each read.

**Cost.** A C# dial starts a thread for each attempt. A name whose first address is paused costs each new client 5 s, as in Go, instead of a random share of them.

**Tests.** The conformance test `TestUnreachableAddressesOfAHostNameDelayNoDialBeyondItsTimeout` failed for C++ and C#, `TestHostNameLeadsToItsNextAddressAfterARefusalOrASilence` for every SDK, and the duration "TCP timeout" for C#.
Their drivers get a hosts file in a mount namespace. The alternation of IPv6 and IPv4 has no test in C++ and C#.
