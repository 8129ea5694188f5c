# Consecutive large reads timed out if every link was slow

**Found by** an independent tester (a model) of [the fix for a saturated link](client-stayed-on-slow-node.md).

**Symptom.** With a session and links of 150 kB/s, 6 of 12 consecutive large reads timed out. With two concurrent reads 12 of 33 did, and all 24 before the renewal link. No session expired.

**Cause.** Only one transfer may delay the change of node after a failed renewal. But the SDK changed only at the next failed renewal, 2.5 to 5 s into the next transfer, which then restarted on a node that was no faster.
The C++ and C# SDKs [had the same rule](engine-sdks-stayed-on-slow-link.md).

**Fix.** In all three SDKs, the renewal link becomes the home link at the moment at which the one transfer ends. The next transfer has then made no progress, so the client need not know whether the other node is faster.

| Option | Result |
|---|---|
| Protect every transfer (d8b1ffa) | A client never left a single slow node, which was worse |
| Keep the old connection for its calls, as a move does | Not built. The backlog of a saturated link would still time out |
| Send the calls on both connections | Not built. It halves the rate if the slow part is the client's own link |
| Allow more transfers after each change that did not help | Not built. The first changes would still restart one each |

**Measured** on three node processes, with a proxy of the same rate before each, and one client with a session for each SDK and runtime. Each read has 0.5 MB, and follows the last at once.

| Links | Before | After |
|---|---|---|
| 50 kB/s: median time of a read, in each SDK | 13 to 15 s | 10.3 to 10.5 s, the time of its bytes |
| The same, with a timeout of 12 s: reads that timed out | 46 of 52 | 0 of 57 |
| 19 kB/s, with the default 30 s: reads that timed out | 19 of 19 | 5 of 22 |

With one slow link of three, the earlier tester's script still has no timeout in any SDK.

**What remains.** A response of which less than 64 KiB has arrived is still no large transfer, so a failed renewal restarts it. That needs a link below 26 kB/s at the default session timeout, and by reading it explains the last row, whose reads have 3 s to spare.
Protecting it too would keep a client behind a frame that has stalled, which `TestSmallPartialFrameDoesNotPreventNodeChange` forbids.

**Cost.** A client now also changes nodes after a single transfer that made a renewal fail, and returns to its best node later. The calls that waited behind that transfer are sent again. The connection was already open, so only the return adds a handshake.

**Tests.** The conformance tests `TestConsecutiveLargeResponsesAreNotRestarted`, `TestCallBehindALargeResponseMovesToTheRenewalLinkWhenThatEnds` and `TestRenewalLinkBecomesTheFirstConnectionAfterALargeRequestFails` failed for every SDK.
They replace `TestKnownIssueConsecutiveLargeTransferIsRestarted`, which called the removed function.
