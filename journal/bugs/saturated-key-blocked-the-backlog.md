# A saturated book delayed the rest of a backlog

**Found by** reading the gateway's queue, as a lead. It was then reproduced in the simulation of overloads, which runs the production packages `admission` and `retry`.

**How it showed.** Clients sent a part of their calls to one saturated key, and an outage of 3 s put all calls in their backlogs. The calls of other keys then waited for up to 21 s, on a cluster with spare capacity.

**Causes.** There were two, and the lead named the lesser.

1. The SDK sends its backlog a window at a time, the oldest first. The saturated key's calls stay in flight longest, so they came to fill the window.
2. The gateway kept a connection's deferred requests in one lane, which stopped at the first that could not start. So did a large read that lacked response memory.

**Fix.** In all three SDKs, a retry group that has half of the window gets more only if no other has a due call. All orders count as one group for that, since a book's orders have many actors.
In the gateway, a deferred request moves to a lane of its own if it lacks response memory, or if its key holds a sixth of the limit. Smaller obstacles pass quickly, and lanes for them would break the order by age.

The key is in a group of its own. The cells are the longest wait of another key's call, in s, with 25,000 calls/s and one seed.

| Clients | Calls for the key | Part of those that it serves | Before | Gateway only | SDK only | Both |
|---|---|---|---|---|---|---|
| 4 | 89% | 50% | 20.3 | 20.2 | 6.1 | 5.6 |
| 4 | 67% | 80% | 8.8 | 8.4 | 5.8 | 4.2 |
| 400 | 89% | 50% | 16.2 | 11.4 | 6.4 | 5.0 |
| 400 | 67% | 80% | 11.4 | 10.0 | 6.7 | 4.8 |
| 400 | 33% | 80% | 18.0 | 18.0 | 16.5 | 15.9 |

**Wrong guesses.** The first version gave a key's lane one quantum a turn, like ordinary lanes. New calls then took that key's capacity, its old calls stayed in the window, and the waits doubled. The lane now keeps its turn as the deferred lane does.

The last row comes from the model: its book queues without a bound, and serves calls that have timed out. In two runs like it, the fix also cost the key 21 and 40% of its answers. A real leader refuses a standing queue.
With such a refusal at 500 ms in the model, all 18 combinations had a longest wait of 3.6 to 6.2 s, against 3.7 to 20.6 s before, and the key served as many calls. This was not measured on real nodes.

**Cost.** A deferred start takes one more lookup in a map, and a client keeps 256 counters.

**A regression of the first fix.** It gave an order the retry group of its book. An independent tester (a model) found that, after a partial outage, orders whose shards were all back then waited 20 s instead of under 1 s:
they shared one queue with the orders of actors whose shards were still down. Orders keep their actor's group again, in queues of their own, and the tester's case took 0.7 s.

**What remains.** In a client, the backlog's orders for other books still share half of the window with those of a saturated one. A queue for each pair of a group and a book would make every choice of the next retry slower.

**Tests.** `TestBacklogOfASaturatedKeyDelaysNoOtherKey` and `TestDeferredRequestDoesNotWaitBehindOneThatLacksResponseMemory`, with a mutation for each rule. `TestBacklogOfOneBookLeavesHalfOfTheWindowToOtherCalls`, `TestOrdersOfAnUnavailableActorDoNotDelayOthersOfTheirBook` and `TestKnownIssueBacklogOfOneBookDelaysTheOrdersOfAnother` run the three SDKs.
