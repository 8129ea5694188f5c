# A backup lacked a revocation that preceded its cut

**Found by** an independent tester (a model) of the operator's tools. The second case was its lead, and the third was found by reading.

**Symptom.** `restore` issued a working token for a credential that was revoked before the printed cut.

| Cause | Fix | Test |
|---|---|---|
| A backup or a base listed the credentials before Prepare, which can wait for a checkpoint. | It lists them after the cut, as an increment does. A restore filters a base's list by `--until` too. | `TestBackupHasARevocationDuringItsPrepareStep` |
| An increment whose listing had failed had cuts and no list, which means "unchanged". | It has no cuts, like one that is behind. | `TestIncrementHasNoCutsIfTheCredentialListingFails` |
| If a restore ended at a base's cut, the older list of an increment from during Prepare replaced the base's. | The lists are then merged, and a revocation wins. | `TestRestoreToTheCutOfABaseHasTheCredentialsOfThatTime` |

The second case was reproduced only with a mock node, and the third only with an edited location.

**Cost.** An ordinary backup may have a credential that was created just after its cut. A failed listing repeats the cut. `--until` cannot name a time after the last successful listing.
Backups that are already stored keep their lists.
