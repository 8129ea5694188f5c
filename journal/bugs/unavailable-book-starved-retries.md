# Calls for an unavailable book or payee starved the retries of others

**Found by** an independent tester (a model). The SDK of 57a4dd7e has it too.

**How it showed.** One of six shards had no majority, and a client sent 200 orders or payments a second to all of them. A third node then paused for 3 s. The about 260 waiting calls whose shards
were all back took a median of 19 s and up to 28 s, and some ended unknown at 30 s. New calls took 30 ms.

**Causes.**

1. A call's retry group was its actor's. A call for an unavailable book was therefore preferred whenever its actor's shard answered. It was also the oldest, and so took the next token again.
2. The failing groups were retried in the order of their calls' backoffs. A group that was back, but had no new call to show that, waited for one pass over all calls of the unavailable shard.

**Options.**

| Option | Result |
|---|---|
| The error names the unavailable shard | Exact, but a new field of the protocol. Not built |
| A call that is refused again goes behind the others | By reading, it also demotes the calls for a book that returns. Not built |
| The group of the book | [Tried earlier](saturated-key-blocked-the-backlog.md), with the same fault for unavailable actors |
| A call has two groups, and waits in the one that fails | Median 0.2 s and at most 4.4 s for orders; 0.4 and 8.8 s for payments |
| That, and the failing groups take turns (chosen) | Median 0.2 s; at most 1.3 s for orders and 1.2 s for payments |

Each figure is one run of the tester's script, with the Go SDK on a busy machine. All three SDKs have the fix.

A call changes its group at a code 202, if the present group is not failing and either the other one is or the call has had that code before. A wrong guess costs one token and then corrects itself.
Only a success clears the second group, since the actor's shard can reject a call alone.

A second tester found that the fix read only payments and moves, so a mint for another account still waited 20 to 30 s. It now reads every operation.

**What remains.** A call that needs an unavailable shard only for a third account is still preferred. And a client that sends no new calls has four tokens a second, so one turn of the 43 groups of an unavailable shard takes 11 s.
That tester's idle clients took 10 to 22 s to find a shard that was back, against 21 s before: `TestKnownIssueIdleClientFindsAReturnedShardLate`. Turns by shard would need the routes, which the C# SDK does not have.

**Cost.** One more slot is computed for each action, and a client keeps 256 times.

**Tests.** `TestCallsForAnUnavailableBookOrPayeeDoNotDelayOthersOfTheirActor` and `TestCallsOfAnUnavailableShardDoNotDelayThoseOfOneThatGetsNoNewCalls` run all SDKs.
`TestKnownIssueCallsForAnUnavailableThirdAccountDelayOthersOfTheirActor` shows the remainder. The setup of `TestKnownIssueBacklogOfOneBookDelaysTheOrdersOfAnother` now avoids the other book's group too, since an answer there would advance its order.
