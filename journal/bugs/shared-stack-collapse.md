# Draws on one shared stack collapsed if they had an item precondition

**Found by** an independent tester (a model) of the ledger's fixes. No release had it.

**How it showed.** At 1,000 crafts/s that require a corporation's blueprint and burn from its stack, the latency rose from 4 ms to 23 to 30 s, and more than half of the crafts got no result.

**Cause.** To give [a late contract step](late-contract-step.md) the contract's code, 5b6dd2a made the shared account's shard vote on such a transaction instead of deciding it:
after a decline, and whenever the actor failed a guard. Each vote reserved the stack for two rounds, so that the next handoff was declined too. That is the feedback that [contention.md](../design/contention.md) removed.

**Fix.** That change is undone. The table has the most rounds that a craft took, in 100 rounds with 5 crafts each.

| Crafts that the actor's guard rejects | 5b6dd2a | Failed attempt: the declining shard decides again, and rejections still wait for a vote | Undone |
|---|---|---|---|
| None | 88 | 6 | 6 |
| 20% | 89 | 54 | 6 |
| All | 92 | 92 | 1 |

**Cost.** The late contract step was a known issue again, until it got a fix that reserves nothing.

**Test.** `TestWaitsOnSharedStackWithItemPreconditionDoNotAccumulate`.
