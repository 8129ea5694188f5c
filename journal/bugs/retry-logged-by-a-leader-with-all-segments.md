# A leader with all its segments logged a retry that stopped its followers

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** Two of three nodes had deleted seven segments, and the leader none. All were restarted without the archive flags. The leader logged the retry of a request from the first segment.
After a kill and a restart of each follower, both had exited with `the segment is only in the archive`. Without those restarts they kept running.

**Cause.** [The earlier fix](archive-flags-removed.md) decided from the leader's own deleted segments, but each replica deletes, and fetches back, at its own time.

**Fix.** The leader looks old requests up before it logs them if it has `--archive`, or any receipt. The same run then leaves all nodes running.

**What remains.** A leader that has never had `--archive`, nor a snapshot with receipts, still logs such a retry. So does any leader for the few requests that [history.md](../../docs/history.md#archive) lists. A follower
that has deleted the segment then needs its `--archive` to replay the entry, or [a snapshot](logged-repeat-without-an-archive.md), and loses nothing. A lookup in every cluster would close the first case, at one more round trip for each ID that is not a recent UUIDv7. It was not built.

**Cost.** Nodes with `--archive` alone now pay that round trip too. Not measured.

**Test.** `TestLeaderWithAllSegmentsLogsNoRepeatThatAFollowerMayHaveDropped` fails without the fix.
