# A restore took an unmounted share for a lost increment

**Found by** an independent tester (a model).

**Symptom.** After an unmount of 3 s during the replay, the restore recommended an `--until` with which the cluster had 0 of 8,480 mints. A plain repeat had all.

**Cause.** Only `backup --follow` told a mount point from its location.

**Fix.** `restore` and `backup verify` use the same check, so they repeat the read for 30 s and then report an outage.

**Cost.** Two calls of `stat` for each read.

**Test.** `TestRestoreWaitsForAnUnmountedLocation`.
