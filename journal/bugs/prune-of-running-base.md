# A follower deleted the parts of another's base

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** The other command then wrote a manifest without parts, and no time until the next base could be restored.

**Cause.** All parts without a manifest before the newest base counted as abandoned.

**Fix.** They do only once two later bases are complete. A writer lists its parts after its manifest, and deletes that if one is missing. `restore` and `--retain` pass over a base that lacks a part.

**Cost.** The parts of a killed base stay for one more base interval.

**Tests.** `TestPruneKeepsThePartsOfARunningBase`, `TestRetentionKeepsTheLastWholeBase`.
