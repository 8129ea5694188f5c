# A response that began during the dial of another node was aborted

**Found by** `TestRenewalsDoNotAbortLargeResponse`, which [failed on starved cores](lost-failures.md) under `-race`.

**Wrong guess.** A failover after 200 ms in which the client was not scheduled. The test's `FailoverTimeout` is an hour, and the failure detector already discounts a late timer.

**Cause.** When a renewal failed, the Go SDK chose at once whether the new connection would replace the old one or [only carry renewals](session-aborted-large-response.md), and then dialed.
In the traced failures, under 64 KiB of the response had arrived at the choice, and 127 to 481 kB when the dial ended, 0.4 to 2.5 s later.

**Fix.** The SDK checks again when the dial has ended. The C++ and C# SDKs already decided then. Rule 8 of the manual now says so.
A relocation also checks only before its dial, but it leaves the old connection open for its calls, so it is unchanged.

| Failed cases under `-race`, with six processes on each of four cores | Before | After |
|---|---|---|
| `TestRenewalsDoNotAbortLargeResponse`, in alternating runs | 20 of 576 | 0 of 576 |
| `TestSecondLargeResponseDoesNotPreventNodeChange` | 4 of 216 | 0 of 216 |

**Test.** `TestRenewalsDoNotAbortLargeResponseThatBeginsDuringTheDial` holds the dial until the response has begun. Without the fix it fails with each protocol.

**A second cause.** With four to six copies of the package's parallel tests under `-race`, on 32 cores with a load average of 90 to 160, both tests still failed often: the first in 8 of 24 cases.
The client's timers were at most 0.45 s late. But the test's node took 0.6 to 1.5 s to encode its 5 MiB, and 0.5 to 1.6 s more to copy them, and answered no renewal meanwhile. A renewal times out after 1.5 s,
and the SDK rightly leaves a node that has answered nothing by the end of the dial.

That is a fault of the tests, which now encode the response once, before they start. Their sizes, timeouts and assertions are unchanged. With four copies at once, in alternating runs, failed cases fell from 14 of 288 to 0 of 288.
In an independent check, four tests still failed with each protocol if the SDK never kept its connection, and the new one without the second check. The gateway's copy remained, so these tests now [run in simulated time](sdk-tests-depended-on-speed.md).

**The same mistake in a failover.** The Go SDK did not look at a partial frame while it dialed after a silence. A response that resumed during that dial was aborted, because the answers to pings waited behind it.
It now looks when the dial has ended. The C++ and C# SDKs end the suspicion at each part of a frame. `TestLargeResponseThatBeginsDuringTheDialEndsTheFailover` fails with each protocol without that check.
