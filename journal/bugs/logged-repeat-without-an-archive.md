# A logged repeat stopped a node without its archive

**Found by** an independent tester (a model) of the operator's tools. It is what [the earlier fix](retry-logged-by-a-leader-with-all-segments.md) left.

**How it showed.** Two followers had deleted segments, and ran without `--archive`. Their leader, which had never had an archive, logged the repeat of an old request. Both were killed, and exited when they replayed it.

**Cause.** The duplicate check needs the deleted record, and every failed check but a corrupt one stopped the node, with all its other replicas.

**Fix.** The replica counts as damaged, as it does if any other file that it needs is missing. It keeps its log and its vote, and a leader's snapshot replaces the entry. In the same run both followers were repaired, and served
after the leader was killed. With the leader killed first, the shard had no leader until the followers were restarted with `--archive`. Both runs returned the original result and passed the audit.

Waiting, as for an unreachable archive, was not built: no archive can appear without a restart, so the replica would never apply again.

An open that needs a deleted segment is [now treated alike](open-without-a-usable-archive.md).

**Cost.** One snapshot for each such entry that the replica executes, so it fails again for as long as they keep coming. Repeats of `open_session` and freezes [did that](logged-repeats-stall-a-shard.md), and a leader that has never had an archive still can.
`status` reports a damaged file, and only the node's log names `--archive`.

**Test.** `TestLoggedRepeatFailsOnlyTheReplicaOfANodeWithoutItsArchive` fails without the fix.
