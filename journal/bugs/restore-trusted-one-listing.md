# A restore called an intact increment missing

**Found by** an independent tester (a model).

**Symptom.** Beside a running `backup --follow`, with a directory whose listing took seconds, the restore failed and recommended an earlier `--until`. The error for a damaged last increment had no time at all.

**Cause.** A listing can omit a file that is created during it, and have a later one. Only the catalog's loader allowed for that. The plan returned at the first damaged increment from the end.

**Fix.** `listIncrements` lists again if its result has a hole or the next name can be read, and keeps only names that existed before that second listing. An object that a listing lacks and a read finds is an outage, for every
caller. That also stops a restore that an empty listing would have ended at its base without an error. The plan goes on to the last intact increment, and names its time.

**Cost.** One read for each listing, and a second listing if the writer has stored an increment meanwhile.

**Tests.** `TestRestoreFindsAnIncrementThatOneListingOmits`, `TestRestoreTakesAnEmptyListingForNeitherDamageNorTheEnd`, `TestErrorOfADamagedLastIncrementNamesARestorableTime`.
