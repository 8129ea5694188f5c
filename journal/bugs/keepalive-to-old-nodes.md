# Keepalives failed the backup of nodes of an earlier release

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The new `meridian backup` of six healthy shards of a3c38c8 or 6646bba failed with `step is 5, expected BACKUP_STEP_TRANSFER`, and `--follow` completed no base.

**Cause.** The command sent [keepalives](backup-stream-lifetime.md) to every node. An earlier node takes one for a wrong step, so a stream failed if it waited 2 s for its next step, as the fifth shard does for the transfer of four others.

**Fix.** A node sends the response header `meridian-backup-keepalive` when the stream opens, and the command sends keepalives only after that header.
The `node_format_version` of the cut would come too late: it follows the preparation of all shards, which may outlast a current node's idle timeout.

**Cost.** One response header. An earlier node has no idle timeout, and so needs no keepalives.

**Test.** `TestKeepalivesAreSentOnlyToNodesThatAcceptThem`.
