# The C++ and C# SDKs returned to their node during a large read

**Found by** an independent tester (a model) of [the fix for a slow link](engine-sdks-stayed-on-slow-link.md), before its release.

**Symptom.** A client with a session and a link of 60 kB/s read 1 MB at a time, which takes 17 s. Of 37 reads, 25 exceeded their 30 s. The Go SDK lost none.

**Cause.** A read restarted twice: [after a failed renewal](consecutive-large-transfers.md), and when the client returned to its preferred node about 12 s later.
The former connection must make progress within each failover timeout, which is shorter than one TLS record takes at that rate. That last step is inferred from the code.

**Fix.** As in Go, a move is postponed during a large transfer, unless the node stops. In the tester's script, 0 of 25 reads then timed out, and the restarted ones took 21 to 23 s, as in Go.

**Cost.** A client whose large transfers never pause stays on a node that says `should_leave`, until that node stops or a renewal fails. These SDKs decide after the dial, so each postponement costs a connection.

**Test.** The conformance test `TestLargeTransferPostponesAMoveUnlessTheNodeStops` failed for C++ and C#. It uses a large request.
