# Manifests in cold storage stop the retention (open)

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** With old manifests refused by `InvalidObjectState`, `--retain` warned and deleted no base.

**Cause.** `findRetainedBase` [allows for cold storage](refused-part-stopped-retention.md) only for parts and increments, and needs the manifest for a base's time.

**Fix.** None was tried.

**Test.** `TestKnownIssueManifestsInColdStorageStopTheRetention`.
