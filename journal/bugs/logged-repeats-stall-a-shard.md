# Repeats of archived `open_session` and freeze requests stalled the shard

**Found by** an independent tester (a model) of the archive.

**How it showed.** With 100 ms for each read of the archive, 200 such repeats delayed every new action. A replica without `--archive` [installed a snapshot](logged-repeat-without-an-archive.md) and failed again every 0.6 s while they continued.

**Cause.** The response to those repeats depends on the shard's present state: whether the session is live, and whether the account's orders are cancelled. So the leader discarded the record
that its lookup had found, and logged the repeat. The duplicate check then read the archive again, on the apply queue.

**Fix.** The leader copies that state when it takes the lookup's view of the history, after it has confirmed its leadership. It answers from both, and logs nothing.
The execution of such a repeat changes no session and no account, so no rule of the state machine changes.

Three nodes, one run each on a busy machine:

| Case | Before | After |
|---|---|---|
| Median latency of a new mint, 8 connections repeat `open_session` | 725 ms | 15 ms |
| The same with 100 connections | Timeout after 5 s (the tester's runs) | 20 ms, and 19 ms with freezes |
| Failures of a replica without `--archive` during 15 s of repeats | 25 | 0 |

**What remains.** A repeat that must wait for the confirmations of other shards is still logged, as when the account has been frozen again and a book's shard is unavailable. So are the new requests that
[history.md](../../docs/history.md#archive) lists. Their leader [keeps the record](second-read-of-an-archived-request.md), but a replica that executes one itself reads the archive on its apply queue.

**Cost.** Two map lookups on the apply queue for each lookup of a request. Not measured.

**Tests.** `TestRepeatedOpenSessionIsAnsweredWithoutALogEntry` and `TestRepeatedFreezeIsAnsweredWithoutALogEntry` fail without the fix. `TestRepeatStateAnswersOnlyAConfirmedFreeze` and
`TestRepeatStateAnswersOnlyAConfirmedOpenSession` compare the answers with those of the execution. [Logged lookups](../design/request-id-lookups.md) later removed what remained.
`TestReplayReadsOldResultsFromTheArchive` and `TestRestoreRepeatsFailedReadsOfTheArchive` used a logged repeat of a freeze to make a restore read the archive. They now use such an action, with the same checks.
