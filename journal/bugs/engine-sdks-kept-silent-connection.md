# The C++ and C# SDKs kept a silent connection while their other node was down

**Found by** an independent tester (a model).

**Symptom.** After a connection fell silent, as when a NAT forgets it, no call succeeded for 40 s and the session expired, although the node accepted new connections.

**Cause.** Both dialed their own node again only if they knew no other. [The Go SDK's fix](sdk-dead-connection.md) had not been ported, and had no conformance test.

**Fix.** After a silence, the node's own address is the last of each round. In the tester's script, all 299 reads of each SDK then succeeded.

**Cost.** One more handshake with a paused node, if no other answers first.

**Test.** The conformance test `TestSilentConnectionIsReplacedWhileTheOtherNodeIsDown` failed for C++ and C#.
