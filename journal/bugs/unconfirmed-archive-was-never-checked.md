# An upgrade refused all random request IDs until the archive was confirmed

**Found by** an independent tester (a model), at 1aa1cd0c. No release had it.

**Symptom.** After a rolling upgrade from 57a4dd7e with an intact redundant directory, every new UUIDv4 and every old query got code 200 until the operator created `meridian-archive-redundant`.

**Cause.** Two fixes met. Searches [wait for the check](gap-forgotten-at-each-open.md) of an earlier release's index, and the archiver took no step at all on an [unconfirmed directory](mount-point-became-the-archive.md).

**Fix.** The checks only read, as queries do there, so they run on an unverified store too. A repair still waits for the confirmation.

**Test.** `TestIndexOfAnEarlierReleaseIsCheckedInAnUnconfirmedStore`.
