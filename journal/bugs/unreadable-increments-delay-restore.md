# Unreadable increments after `--until` delay a restore

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** With the last 4 increments unreadable, a restore to 10 s before the first of them took 121 s, and with damaged content 1 s. It succeeded in both cases.

**Cause.** `planReplay` reads backwards, one increment at a time, to find the latest restorable time. Each [unreadable one](listed-but-unreadable-object.md) took 30 s.

**Fix.** It first reads backwards without retries. If that finds an increment that reaches `--until`, the later ones are left out. Otherwise it waits as before, since the restore may need them.
With real processes and a mock bucket, the restore took 4 s, against 122 s before (one run each).

**Cost.** A restore with `--until` reads the last increments once more.

**Test.** `TestRestoreWaitsOnlyForIncrementsThatItNeeds` fails without the fix.
