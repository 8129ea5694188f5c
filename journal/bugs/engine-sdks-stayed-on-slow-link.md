# The C++ and C# SDKs never left a slow link

**Found by** an independent tester (a model).

**Symptom.** A client with a session read 400 kB/s, and its link dropped to 100 kB/s. It stayed, and about 205 of 400 reads timed out, although two other nodes were fast.

**Cause.** Any partial frame in the last second counted as a large transfer, however many followed each other. [The Go SDK's fix](client-stayed-on-slow-node.md) had not been ported.

**Fix.** As in Go, a frame counts from 64 KiB, only one transfer may delay the change of node, and the renewal link closes at the next renewal. In the tester's script, no read then timed out.

**Cost.** These SDKs now share [the restart of consecutive large transfers](consecutive-large-transfers.md) if every link is slow. It also exposed [a second restart](engine-sdks-moved-during-large-transfer.md), which is fixed.

**Tests.** The conformance tests `TestSmallPartialFrameDoesNotPreventNodeChange` and `TestSecondLargeResponseDoesNotPreventNodeChange` failed for C++ and C#. Their nodes refuse connections until the partial frame is written, which orders the events.
