# An increment stored during a read outage continued an ended chain

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** Two commands used one location. All reads failed for 55 s, and the last increment was lost. Both commands exited with status 0, but a restore to a time in the outage failed: "the increments lack the entries 28 to 31 of shard 1".

**Cause.** A regression of the attempt to fix [a location without a readable object](location-without-a-readable-object.md), which recognised the last increment by its name alone.
One command stored the chain's end under the lost name. The other took that object for its own increment, and appended the next.

**Fix.** The attempt is undone: a command again stores nothing until it has read the location's state. Comparing sizes too was rejected, since increments of equal size can have different entries.
With real processes and a mock bucket, the restore failed before the fix, and had every mint after it.

**Cost.** The earlier bug is open again.

**Test.** `TestEndedChainIsNotContinuedDuringAReadOutage` fails without the fix.
