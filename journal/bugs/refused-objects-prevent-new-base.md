# Objects that the store refuses to return prevent a new base

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** A mock bucket answered each read of an existing object with 400 `KMS.DisabledException`, while new objects would have been readable. A running command only warned, and took no new base in 105 s.

**Cause.** `damageDetectingStore` never counts an object as [unreadable](listed-but-unreadable-object.md) if `isConfigurationError` accepts its error.

**Considered, not built.** Counting a refusal as damage would let a wrong permission end an intact chain, and let the retention delete an intact base.
This case would also need a fix for [a location without a readable object](location-without-a-readable-object.md).

**Test.** `TestKnownIssueRefusedObjectsPreventANewBase`.

**Later.** [The catalog](../design/backup-catalog.md) removed what this entry left open.
