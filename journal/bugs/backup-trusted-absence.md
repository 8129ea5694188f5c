# A store's false answers made the continuous backup delete intact objects

**Found by** an independent tester (a model), with SeaweedFS and nginx.

**Symptom.** A stopping S3 server answered listings with no keys, and `backup --follow` then deleted every base, without `--retain`. A proxy that answered a tenth of the calls with 404 made `--retain 168h` delete up to 3 of 6 bases.

**Cause.** The first was the reused writer ID of [unmounted-backup-share.md](unmounted-backup-share.md). In the second, one 404 marked a base as damaged, and any failed base then deleted it.
A simulated store that hides objects showed four more of the kind:

| False answer | Deleted |
|---|---|
| The catalog cannot be read, and the listing of manifests is empty or short | The parts of the unlisted bases |
| The catalog cannot be read, and the listing of increments is empty | All earlier increments, with `--retain` |
| The listing of holds is empty | The history that a restored cluster had yet to fetch |
| A base that a killed command had just completed is not found | That base |

**Fix.** Each deletion needs positive evidence, which [backup-deletions.md](../design/backup-deletions.md) lists with the options. Mapping only S3's own error to "missing" was not enough: a store can give that wrongly too.
The catalog is now also stored before a deletion starts, so that a crash in between leaves no record of a deleted object.

**Cost.** One read for each listing of increments, each missing object and each earlier owner of deleted parts. A killed command's unfinished base stays until the next is complete, unless the location is full.

**Tests.** `TestHiddenObjectsAreNotDeleted`, `TestEmptyListingReleasesNoHeldPart`, `TestCompleteBaseIsNotTakenForAbandoned`, and `TestRetainedTimesSurviveFalseAnswers`, of whose 40 seeds 6 failed before the fix.
