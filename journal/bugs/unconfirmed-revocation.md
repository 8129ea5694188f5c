# A revocation succeeded before a shard had confirmed it

It was a documented limit. An independent tester (a model) of the operator's tools showed it: `revoke-session` exited with 0 while a shard was down, and the old session later minted an item there.

**Cause.** `close_session` succeeded after 1 s with `unconfirmed_shards`, and at once for an incarnation that had been replaced.

**Fix.** A close gets `CODE_UNAVAILABLE`, with the shards in its message, until every shard has confirmed. The revocation itself is logged at the first attempt and needs no retry.
`revoke-lease` no longer depends on the close of its own session.

`open_session` still succeeds with `unconfirmed_shards`, because an instance must be able to restart while one shard is down. The new session can use an account only through a
checkout on that account's shard, which fences the old one, so the two never hold one account. A caller that needs the old session ended everywhere closes its incarnation.

**Why that part stays open.** Let the location be on shard H and the player on shard X, with no message passing between them. Three things cannot all hold:

1. H opens a session. It cannot tell a cut-off X from a dead one, and an instance must restart while a shard is down.
2. X commits the old session's actions. It cannot tell a cut-off H from a dead one, and one shard's outage must not stop play on the others.
3. Nothing commits under the old session after the open. X receives the same inputs whether or not H has opened one, so by 2 it commits.

A lease of X from H, timed by clocks, gives up 2: every session of H would stop on all shards when H has been down for that long. The response gives up 3 and says where.
A new leader of X could also wait for the revocations of each shard that answers. That was designed and not built. It would add two consensus rounds to every failover, and a timeout when another shard is down,
and would still leave a partition, a pause without an election, and a backlog of over 1 s. An independent record check saw such commits in one of four runs, during partial partitions.

An independent reviewer (a model) found the argument sound, and noted that 1 and 2 are choices, which a majority of all shards as a witness would soften. H would log each revocation on that majority, and X would
have to hear from one before each commit, or hold a lease from it. The first adds a round to every action of a session. The second makes fencing depend on clocks. Both stop all play
when half of the shards are down, which is one of two. Neither was built. So a fix exists only at the price of another promise.

**Cost.** While any shard is down, `Session.Close` and `revoke-session` fail after their timeout.

**Test.** `TestCloseSessionSucceedsOnlyOnceEveryShardHasConfirmed`. The checker reports a successful close with unconfirmed shards. `TestKnownIssueReplacedSessionCommitsOnUnconfirmedShard` shows the open part.
