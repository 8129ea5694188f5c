# A mint in a queued large move left the quota's window early

**Found by** an independent tester (a model) of the clients.

**Symptom.** Twice the quota committed through one node within 57 s.

**Cause.** The gateway charged a mint at its first attempt. In the queue of large moves it could then wait for 30 s.

**Fix.** The charge stays while the move waits, and counts for a new minute when the move leaves the queue. It is moved, not repeated, so a mint of the whole quota still commits.

**Cost.** 24 more bytes for each move in flight. A queued move that mints under a quota scans about 600 charges at most. The time between submission and commit is still not added to the window.

**Test.** `TestMintOfAQueuedMoveCountsFromItsSubmission`.

The renewal was later replaced by [a charge that lasts until the result](quota-counted-admissions.md).
