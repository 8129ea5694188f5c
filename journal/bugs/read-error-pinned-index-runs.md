# A read error left eight runs of an index unmerged

**Found by** an independent tester (a model), at c0811085. No release had it.

**Symptom.** Reads failed on all replicas during a merge of index runs. After the recovery, those eight runs were never merged. No answer was wrong.

**Cause.** A failed merge released its inputs only after an error that counts as transient. Damage used to end with a new open, but a replica now [recovers without one](latent-read-error-lasted-until-a-restart.md).

**Fix.** It also releases them after `EIO`. They are merged once the next run is written.

**Test.** `TestMergeThatFailsOnAReadErrorReleasesItsInputs`.
