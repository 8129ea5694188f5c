# An address that led to another cluster ended a session

**How it showed.** The SDK had one address. For 4 s it led to a node of another cluster, as a stale DNS record does. The SDK stopped renewing a session with a timeout of 10 s.

**Cause.** A certificate that no address passed counted as an error of the credentials, which fails every pending call with code 102. A rejected renewal ends the session.

**Fix.** That holds only before the client's first connection, where it gives a quick error for a wrong credentials file. Later it is a failed dial, and a call that times out names it.
The feed, the backup, the CLI and the links between nodes already retried a failed handshake, by reading. A join ended at the first seed of another cluster, and now tries the others.

**Cost.** After a cluster is replaced for good, calls end at their timeout and not at once.

**Test.** `TestCallOutlastsAnAddressThatLeadsToAnotherCluster`.
