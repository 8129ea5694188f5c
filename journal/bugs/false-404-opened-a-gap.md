# One empty listing and one false 404 opened a gap in a continuous backup

**Found by** an independent tester (a model).

**Symptom.** A running `backup --follow` abandoned its intact chain, and no time until its next base could be restored.

**Cause.** An empty listing of the catalogs makes the command load the catalog again and read the last increment. It took one 404 for the loss of that object, which the store had just listed.

**Fix.** That read treats a 404 like any other failure: it is repeated for 30 s, and counts as an outage if the store fails its check too, or another command has taken over.
Without that last condition, a writer that was paused while the other deleted the increment could not stop in time, as `TestPausedWriterDamagesNothing` showed.

**Cost.** An increment that is listed but really lost delays the new chain by 30 s. A gap still opens if the listing omits the last increment and two reads of it also get a 404, since that is how a real loss shows. Waiting longer only moves that bound, and after a real loss no later action is restorable until the new chain has a base. `TestKnownIssueHiddenLastIncrementOpensAGap` shows it.

**Tests.** `TestFalseAbsenceOfTheLastIncrementOpensNoGap`, `TestAbsenceOfTheLastIncrementDuringAnOutageOpensNoGap`, `TestListedIncrementThatStaysAbsentEndsItsChain`.

After this change `TestPausedWriterDamagesNothing` no longer failed for the planted bug `chain-starts-without-reservation`, and nor did another simulated test. That test is unchanged. The planted bug now names `TestReplacedWriterStartsNoChain`, which checks the reservation directly.
