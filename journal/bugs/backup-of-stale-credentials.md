# A backup took its credentials from a stale node

**Found by** a review (a model), and reproduced with mock nodes. It was not run on a partitioned cluster.

**How it showed.** The backup lacked a revocation and a new credential, so a restore would have issued a token for the revoked one.

**Cause.** The list came from one shard's leader, which can be cut off from the topology group and still lead.

**Fix.** It is merged with the lists of a majority of that group's nodes, and a revocation in any list wins.
Requiring the group's leader was rejected: actions commit without it, and would then have no backup.

**What remains.** If the command reaches no such majority in 2 s, it uses the lists that it has, which lack a change that only the silent nodes know.

**Cost.** One more call to each of those nodes for each increment, and up to 2 s for each while their majority is silent.

**Test.** `TestBackupHasTheCredentialChangesThatAShardLeaderMissed`.
