# Close returned before all handlers had run

**Found by** an independent tester (a model) of the clients.

**How it showed.** In 15 of 4,939 closes, handlers of committed calls ran after `Close` had returned.

**Cause.** A call leaves the table before its handler's lock is taken, and `Close` in that interval found nothing to wait for.

**Fix.** The client counts those calls, and `Close` waits for them.

**Cost.** One atomic addition for each call.

**Test.** `TestCloseWaitsForResultsThatHaveLeftTheTable`.
