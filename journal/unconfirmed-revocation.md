# A revocation succeeded before a shard had confirmed it

It was a documented limit. An independent tester (a model) of the operator's tools showed it: `revoke-session` exited with 0 while a shard was down, and the old session later minted an item there.

**Cause.** `close_session` succeeded after 1 s with `unconfirmed_shards`, and at once for an incarnation that had been replaced.

**Fix.** A close gets `CODE_UNAVAILABLE`, with the shards in its message, until every shard has confirmed. The revocation itself is logged at the first attempt and needs no retry.
`revoke-lease` no longer depends on the close of its own session.

`open_session` still succeeds with `unconfirmed_shards`, because an instance must be able to restart while one shard is down. The new session can use an account only through a
checkout on that account's shard, which fences the old one, so the two never hold one account. A caller that needs the old session ended everywhere closes its incarnation.
Making a returning shard refuse the old session by itself would need either clocks, or a round to the location's shard for each action.

**Cost.** While any shard is down, `Session.Close` and `revoke-session` fail after their timeout.

**Test.** `TestCloseSessionSucceedsOnlyOnceEveryShardHasConfirmed`. The checker reports a successful close with unconfirmed shards.
