# A damaged run of a closed log stayed, and held back other repairs

## Symptom

An independent tester (a model) found both on real processes. An archived run of a merged shard was damaged while the replicas still had their own. After 90 s it was not replaced, and they kept its local files.
Other damaged runs of that log were not rebuilt either, so `list_history` kept failing with code 200.

## Cause

A replacement from local files needed new pages, which a closed log never gets. A log also remembered only one failed read, and the verification of that run stored its own in each step.

## Fix

A closed log writes the same range with a higher level. A rebuild from the segments would also have done, but needs the damaged run's catalog. Each run has its own failed read, and a repair that cannot start passes its turn.
By reading, a damaged run of an earlier release that the local files covered was never replaced either, because it failed its check before its verification. That check now marks it. Healthy logs pay nothing.

## Test

`TestDamagedRunOfAPredecessorIsReplacedFromTheLocalRuns`, `TestRunThatCannotBeRebuiltHoldsBackNoOtherRepair` and `TestDamagedUncheckedRunIsReplacedFromTheLocalRuns`. In the tester's cases the warnings now end, and all queries succeed 13 s after the damage.
