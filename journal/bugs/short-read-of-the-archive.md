# A short read of the archive is not damage (refuted)

**Suspected by** a model: `archivedSegment.ReadAt` pads a short result with zeros, so a transient short read might count as damage when a replica opens.

**Why it does not.** The pages are verified only if `ReadObject` succeeded, and both stores return an error unless they have copied the whole range. After an interrupted transfer the open waits and retries, as in any outage.
An object that is itself truncated [counts as damaged](open-without-a-usable-archive.md).

**Tests.** `TestShortReadIsAnError` covers a short file, a short response and an interrupted one. `TestOpenThatNeedsADamagedObjectReportsDamageUnlessTheArchiveIsRedundant` covers the wait after an error.
