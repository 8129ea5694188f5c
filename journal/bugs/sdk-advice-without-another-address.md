# The Go and C++ SDKs crashed if all nodes advertised one address

**Found by** an independent tester (a model) of the clients.

**Symptom.** Five nodes advertised the address of a load balancer, and one shard lost its majority for 6 s. C++ games got SIGSEGV. Go games panicked, or never connected again.

**Cause.** The advice repeated that address. The SDKs counted it as several nodes, and then dialed the others, of which there were none. In Go an empty round returned neither a link nor an error, and C++ took the first element of an empty vector.

**Fix.** All three SDKs drop repeated addresses from the advice, and an empty round dials nothing. The first alone is not enough: a round is also empty if the one advised address that it may try is the dialed one.

**Cost.** None.

**Test.** The conformance test `TestOutageIsSurvivedIfTheAdviceHasNoOtherAddress` failed for Go and C++, in both ways. The tester's script passes on real processes.
