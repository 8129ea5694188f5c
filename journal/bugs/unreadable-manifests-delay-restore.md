# Unreadable manifests after `--until` delay a restore

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** With three unreadable manifests after its time, `restore --until` took 92 s. It succeeded.

**Cause.** `selectPlan` reads the manifests from the newest back, and each [unreadable one](listed-but-unreadable-object.md) takes 30 s. Only a manifest's content gives its base's time.

**Considered, not built.** Skipping a manifest at its first failed read would let a transient error select an older base, from which a gap or a lost increment may prevent the restore.

**Test.** `TestKnownIssueRestoreWaitsForUnreadableLaterManifests`.

**Later.** [The catalog](../design/backup-catalog.md) removed what this entry left open.
