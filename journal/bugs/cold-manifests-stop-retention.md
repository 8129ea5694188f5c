# Manifests in cold storage stop the retention

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** With old manifests refused by `InvalidObjectState`, `--retain` warned and deleted no base.

**Cause.** `findRetainedBase` [allowed for cold storage](refused-part-stopped-retention.md) only for parts and increments, and needed the manifest for a base's time.

**Fix.** Without its manifest a base's parts cannot be checked, so it counts as the oldest retained one only if a later base is also older than `--retain`. The newest base must still be readable.
The manifest's modification time is an upper bound of a base's time. The store's clock may be behind, so that bound is corrected with the increment that was stored before the newest base's cut.
With real processes and a mock bucket, old bases were deleted only after the fix, and the restore had every mint (one run each).

**Cost.** One more base stays, and further ones if the store's clock is ahead. The retention cannot detect that such a base lacks a part.

**Tests.** `TestRetentionCountsAColdManifestOnlyBeforeAReadableBase` and `TestRetentionKeepsTwoExpiredColdBasesWithAnyStoreClock` fail without the fix.
