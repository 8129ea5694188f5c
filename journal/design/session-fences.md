# A session's end is reported only once every shard enforces it

**Problem.** `open_session` succeeded after 1 s with `unconfirmed_shards`, and a renewal got code 301 as soon as the location's shard had ended the session. On a shard
that had been down, the old session then still committed. An independent tester (a model) showed a mint after code 301. [An earlier entry](../bugs/unconfirmed-revocation.md) proves that
one of three things must go: restarts during an outage, play on the other shards during an outage, or the fence. It gave up the fence, by default.

## Options

| Option | Result |
|---|---|
| Shards hold timed leases from the location's shard | Not built. Fencing would depend on clocks, and one shard's outage would stop its locations' play everywhere. |
| Answer every open like a close | Not built. A new location could not open during an outage, although it has nothing to fence. |
| Keep the highest incarnation that all shards have confirmed, and make every response depend on it | Chosen. The caller may ask for the old behaviour with `accept_partial_fence`. |

Responses read only that number, through `getFencedIncarnation`. A protocol that is cheaper than a message to every shard has only to raise it. The change adds no message to an open, a close or an expiry.

## The paths

- **A renewal, or the repeat of an open,** gets code 200 between the end and the fence. So does the repeat that a leader answers without its log.
- **A checkout** got code 301 from its account's shard, which knows only its own fence, and the SDK then ran `OnRevoked`. It now goes to the location's shard, as one under
  an unknown session did. Treating that code as a hint in the SDK would have left every other client wrong. The cost is one more round for a request that fails anyway.
- **Code 300** needed no change: it concerns one lease, and comes from that lease's shard.
- **A waiting open** does not expire. Extending it at each retry was not enough, because a timeout can be shorter than a caller's backoff. After a wait of over 1 s its first timeout is 5 s longer for the same reason.
  The flag for a partial fence is outside the fingerprint, so a retry can set it and keep its session. The SDK's next `OpenSession` repeats the unknown one.
- **An open after an end that is partly confirmed** does not ask the confirmed shards again. With outages of two shards in turn, it would otherwise wait for one that had nothing left to fence.
- **A refused credential** does not end a session, and the client cannot learn when it ends. A callback of its own would have left existing games running without a ledger. So `OnRevoked` still runs, with
  `ErrRenewalRefused`, and the `Session` first stops its own calls.

**Mistakes.** The first version gave a checkout's code 301 the location as `error.account`. The checker reported it in 7 of the quick seeds. It also held a close for 1 s when every missing shard was already silent.

## Cost

While any shard is down, an instance that crashed with a live session restarts only with a partial fence, and a replaced instance gets no code 301. `revoke-lease` accepts a partial fence, since its checkout fences the account.
Of two such commands that run at once during an outage, the replaced one fails instead of starting again.

These figures are from one busy 32-core machine, with a load average of 30 to 70. Over HTTP on 6 nodes, a replacement took 14 ms. With three shards down, a new location opened in 4 ms and a partial fence in 13 ms (one run each).

| `--scale 0.1 --stored-scale 0`, seconds until all players had their items | Before | After |
|---|---|---|
| `rack-loss`, six seeds | 0.24, 0.21, 0.23, 0.23, 0.37, 0.32 | 0.17, 0.56, 0.27, 0.48, 0.23, 0.33 |
| The slowest failover of each of those runs | 0.031, 0.045, 0.044, 0.027, 0.051, 0.057 | 0.017, 0.144, 0.064, 0.094, 0.047, 0.053 |
| `frozen-instance`, two seeds | 0.14, 0.15 | 0.16, 0.10 |

The two slow runs also had the two slowest failovers, in which sessions have no part. An open already waited for each shard that had been silent for less than 500 ms, so only a longer failover delays it more than before.

**Tests.** `session_fences_test.go` in the shard, and `TestSessionIsReplacedWhileAShardIsDownOnlyWithAPartialFence`, which fails on 6d71639. The checker treats code 301 and `fenced_incarnation` as confirmed
revocations, and also compares commit timestamps with them. Three planted bugs cover the rules.
