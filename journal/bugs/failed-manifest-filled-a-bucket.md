# One failed manifest left a bucket no space for later bases

**Found by** an independent tester (a model) of the archive.

**Symptom.** A bucket had space for 3.5 bases, and refused one manifest. No further base completed in 70 s, at a `--base-interval` of 3 s.

**Cause.** The write of a manifest that has failed may still take effect, so [its parts stay](parts-of-a-failed-base.md) until two later bases are complete. With those parts and the two retained bases, none fitted.

**Fix.** The command remembers such a base. When a later one fails, it checks that the earlier one has all its parts and is not superseded, repeats the write of its manifest, and applies the retention.
Both writes have the same content, so their order does not matter, and no part of a manifest that may appear is deleted. With a bucket that refused the manifest until the base had failed, 22 bases completed, against 2 before (one run each).

Repeating the write before every next base was not built: where space suffices, it would keep an additional base for the whole of `--retain`.

**Cost.** One later base fails first. The space is free only once `--retain` allows the deletion of the oldest base.

**What remains.** The tester's bucket refused that one name for ever, and then still no base completes. Nor does one if the command is restarted in between, or is killed during a base:
its parts look like those of another running command (`TestKnownIssuePartsOfAnEarlierCommandLeaveNoSpaceForLaterBases`).
Deleting them by age was not built: a running command may repeat their manifest at any later time, and its retention would then count on a base that is being deleted.

**Tests.** `TestFailedManifestIsRepeatedIfNoLaterBaseFits` fails without the fix. It reads every base back from the store, and requires two further bases after the retention.
Its first version checked only the returned value, and an independent tester (a model) showed that it passed without the write of the manifest. `TestFailedManifestIsNotRepeatedForATruncatedPart` covers the check.
`TestFailedManifestOfTheFirstBaseIsRepeated` covers a location without any manifest.

**Later.** [The catalog](../design/backup-catalog.md) removed what this entry left open.
