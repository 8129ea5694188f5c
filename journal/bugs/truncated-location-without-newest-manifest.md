# A truncated location without its newest manifest stopped the backup

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** With every object truncated, and the last increment and the newest manifest missing, a running command only warned.

**Cause.** It [recognised its location](cluster-check-stopped-running-backup.md) only by those two names.

**Fix.** It remembers the names of all manifests of its last verified state, and accepts a location whose newest manifest is one of them.
A location without a manifest, whose increments are damaged and end before the command's last, counts as emptied: nothing can be restored from it. A starting command refuses both as before.
With real processes and a mock bucket, a new base was complete within 5 s, and before the fix not within 130 s (one run each).

**Cost.** None.

**Tests.** `TestFollowerContinuesATruncatedLocationWithoutItsNewestManifest` and `TestOnlyARunningFollowerContinuesATruncatedLocationWithoutManifests` fail without the fix.
