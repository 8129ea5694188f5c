# Followers copy a leader's damaged memory

[follower-deltas.md](../design/follower-deltas.md) records it: a follower applies the leader's changes without computing them, so a flipped bit in the leader's memory reaches every replica with the next change of that account.
No fix was built then, and these were reasoned about. [replica-digests.md](../design/replica-digests.md) has the later one.

| option | drawback |
|---|---|
| A checksum of the delta | It covers only the way from the recorder to the follower, not the resident state. |
| The delta has each account's previous balance and counts, and a follower that disagrees executes the entries | It leaves out items, other wallets and the rows that the delta carries, and the leader keeps answering from the wrong value. |
| Followers execute every entry | That loses what deltas gained. The leader's wrong responses and messages to other shards would still be durable. |

A whole fix compares the replicas' results before a response leaves, and removes a leader that is outvoted. Until then the nodes need memory with error correction. `meridian audit` finds a wrong balance or quantity afterwards.

**Test.** `TestKnownIssueFollowerCopiesDamagedMemoryOfLeader`.
