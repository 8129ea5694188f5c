# A late call replaced the checkpoint of a state export

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** A link stalled for 0.5 s as `export --state` started. The export had items in two accounts and in none, and exited with 0.

**Cause.** The call that opens a scan was repeated, and its first copy arrived later. It replaced the running scan by one from after the cut. A checkpoint can be corrected forwards only,
and the rows that the first scan had left to its last phase were lost.

**Fix.** I first planned a number for each attempt. That misses a copy that the routing layer repeats, and needs both ends upgraded. Instead each step checks its own condition:

| A late copy arrives | Now |
|---|---|
| At the leader that has the scan | The scan is kept |
| At a new leader, which opens a scan with the same ID | A checkpoint whose clock is above the cut is refused. A cursor names its checkpoint, so pages of two never mix |
| At a half of the shard | The first page must come from a shard with the opened slots |
| After the export's end | The leader remembers closed scans for a minute, so the copy takes none of its four slots |

A refused scan makes the command start the export again, as a change of leader does.

**Found beside it.** The random test of the [feed's bug](feed-across-a-split-and-a-merge.md) failed 1 of 60 seeds with "4 exports of the state are running". An export closed only the scans of the shards in its node's slot map,
so a shard from a recent split kept each for a minute.

**Cost.** Eight bytes in a cursor, which only its leader reads. No format changes. A leader of 57a4dd7e still has the bug until it is upgraded.

**Tests.** `TestLateCallDoesNotReplaceAnExportsCheckpoint`, `TestExportRefusesTheCheckpointOfALateCallOnANewLeader`, `TestLateCallsOfEndedExportsHoldNoCheckpoint`,
`TestExportReleasesTheScansOfShardsThatItsNodeDoesNotKnow` and `TestScanRefusesTheCursorOfAnotherCheckpoint`.
