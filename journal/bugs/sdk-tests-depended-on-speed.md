# The SDK's tests depended on the machine's speed

**Found by** CI, where `TestSecondLargeResponseDoesNotPreventNodeChange` failed under `-race`, and by an independent reviewer (a model), who named the tests that would fail next.

**Cause.** They assumed that a transfer or a handshake beats a timeout of the SDK: 1.5 s for a renewal, 3 s for a feed's first batch, 2 s for a connection from a starting .NET runtime. On a starved core the timeout came first, and the SDK rightly acted on it.

**Fix.** In `client`, 25 tests run the real gateway and client in a `testing/synctest` bubble, whose clock advances only while every goroutine waits. Their sizes, rates, timeouts and assertions are the same.
A goroutine that waits for a socket would stop that clock, and connections in memory cannot be given to an event loop. So `dialtest.Network` uses socket pairs that poll, and `eventloop.NewSimulated` polls too. The gateway's and the client's event loops thus stay under test.

The two conformance tests make their first open unknown with codes 200 and 104, without a timeout. `TestOpenThatTimesOutIsRepeatedUnderItsID` has a timeout, and repeats any step that is late.
An independent check (a model) found that this left out a partial fence and an obsolete request ID after a timeout. So both tests also run after an open that gets no answer.
If any other step exceeds the request timeout, that trial is repeated with twice the timeout, from 0.5 s to 16 s. A wrong request or result fails at once.

| Failed runs of a test, all copies on one core of a busy machine | Before | After |
|---|---|---|
| 10 copies under `-race`: the tests of transfers, renewals and feeds | 94 of 137 that ended, in 12 different tests | 0 of 150 |
| 4 copies of the same | 4 `TestFeedLeavesAvoidedNodeWithoutAFailure`, 1 `TestSecondLargeResponseDoesNotPreventNodeChange` | 0 |
| 40 copies: `TestSlowShardCausesNoFailover` and `TestSuccessfulRenewalAbandonsTheDialOfAnotherNode` | 0 of 160 | 0 of 160 |
| 2 copies: the two conformance tests | 0 of 16 | 0 of 16 |
| 6 copies: the same | 12 of 12, by the 2 s | 10 of 12, by the suite's 30 s for any reply of a starting driver, with half as many drivers again |

So those two tests of `client` were never seen to fail, and the conformance suite still needs a driver to start within 30 s.
Copies of the whole package on two cores then failed `TestDisabledRoutingAsksForNoRoutes` (2 of 6) and `TestCallLeavesNodeThatIsCatchingUp` (1 of 10), so the tests of routing and failover followed, after which 10 of 10 copies passed. The package's other tests keep real sockets and time.

**They still fail without what they guard.** Each change below was made to the SDK alone, and failed the named tests. Those of transfers and renewals failed with every protocol.

| Change | Tests that fail |
|---|---|
| A failed renewal always replaces the link | The three `TestRenewalsDoNotAbort…`, `TestSecondLargeResponse…` |
| No second check after the dial | `…ThatBeginsDuringTheDial` |
| A large request is no transfer | `TestRenewalsDoNotAbortLargeRequest` |
| A refused copy of a renewal is not retried | The three `TestRenewalsDoNotAbort…` |
| Any number of transfers delays the change of node | `TestSecondLargeResponse…` |
| Any partial frame is a large transfer | `TestSmallPartialFrame…` |
| Only a success on the renewal link ends a call | `TestRenewalLinkReportsRevocation` |
| A stalled frame counts as liveness | `TestSessionIsRenewedIfNodeStallsWithinResponse` |
| The progress of a frame is ignored | `TestLargeResponseThatArrivesSlowly…` |
| Empty batches are ignored | `TestSlowShard…`, `TestSlowUpload…` |
| No upload reports | `TestSlowUpload…` |
| A successful renewal leaves the dial running | `TestSuccessfulRenewal…` |
| A feed ignores `should_leave`, keeps its first timeout, or prefers a learned address | One feed test each |
| Six faults of routing, and four of failover | At least one routing or failover test each |

With the old assertions alone, the fourth change passed, and the next four passed over gRPC, whose keepalive replaces a stalled connection after 15 s. Simulated time allows upper bounds on delays, so those tests now have them.

**Cost.** Three options that only tests set, and an indirect call for the event loop's clock.

## A later failure

At a load average of 150, `TestFailoverResendsPendingCalls/silent/go` failed once: the retry reached the first node. By reading, the dial of the second had taken over 250 ms, so the SDK had dialed the first beside it, as documented,
and a scripted silent node still completes handshakes. The test now repeats the fault in that case, but only if the second node was dialed. An SDK that prefers the failed node never does that, and still fails.
An independent check (a model) found that first version weaker: an SDK that dials both nodes at once passed. So a retry on the failed node must also come at least 250 ms after the fault, and at most twice.
