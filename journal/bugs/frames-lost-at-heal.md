# A frame that was lost as a partition healed made a call wait 5 s

**Found by** the final check of the release, and traced by an independent tester (a model) of network faults.

**How it showed.** After a one-way cut of a rack for 5.6 s, a call that began 0.5 s after the heal got code 203 after 5 s.

**Causes.** A failed dial discarded its queued frames and told nobody. A node whose peer had dialled again kept writing replies to the connection that the peer had closed. Relays dropped frames without a report too.

**Fix.** A failed dial reports its frames. Every stamp and probe repeats when its sender last lost frames, so the caller's node learns of a lost reply: [congestion.md](../design/congestion.md#lost-frames) lists the kinds.
A node writes to the connection that its peer dialled last. It does not close the older one, which the peer still uses if both dialled at once.

**Cost.** A call that would have succeeded can get code 200 because another frame was lost. The SDK retries it.

**Tests.** `TestFramesThatWaitForAFailedDialAreReportedLost`, `TestReplyUsesTheConnectionThatThePeerDialledLast`, `TestLossThatAnotherNodeNoticesIsReported` and `TestLossOnTheDetourJustBeforeTheReturnIsReported`.
