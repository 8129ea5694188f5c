# The search for a location's cluster ID stopped a running backup

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** With each object truncated and the last increment missing, the backup stored nothing more. With 8 manifests and the last increment unreadable, it stored nothing for 272 s, against 61 s before.

**Cause.** [The fix of a takeover](takeover-during-partial-outage.md) made a running command search for the ID too. That takes 30 s for each unreadable manifest, and fails if no object is intact.

**Fix.** A manifest's name has a random suffix. While the newest listed one is that of the last verified state, the command keeps the ID without a search.

That missed [a location without that manifest](truncated-location-without-newest-manifest.md).

**Cost.** None: it omits a search.

**Tests.** `TestFollowerContinuesOnlyItsOwnTruncatedLocation` and `TestRunningFollowerDoesNotReadEarlierManifests` fail without the fix.
