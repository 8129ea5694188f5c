# The SDKs took code 100 on a retry for a rejection

**Found by** an independent tester (a model). An order committed just after `finalize-upgrade`, its connection broke, and a distant node that had not seen the switch answered the retry with code 100.

**Symptom.** The SDK reported Rejected, while the order rested and had taken the money.

**Cause.** Every SDK took codes 100 and 101 as final, because all copies have the same bytes. But nodes differ in the cluster version that they know, and during an upgrade in the fields that they know and in their limits.

**Fix.** These codes are now like 102 to 105: Rejected only if one copy was sent. A change of the node's answer is not enough alone, since nodes of earlier releases keep theirs.

**Cost.** An invalid request whose first attempt was lost or got a 2xx code is Unknown, and takes a `resolve_request` to settle. Its code and message still name the mistake.

**Tests.** The conformance test `TestRefusalByAnotherNodeLeavesTheOutcomeUnknown` failed for every SDK. Both tests named `TestOutcomeIsRejectedOnlyIfNoCopyCanCommit` had required the wrong outcome, and now require Unknown.
