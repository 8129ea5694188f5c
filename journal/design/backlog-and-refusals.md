# Late retries, the backlog's share, and what a refusal proves

Unless stated, runs had `--stored-scale 0`, no checker and their data in memory, on cores of their own in a busy guest. Each figure is one run.

## Calls without an answer

`overload --scale 0.15 --rate 60000` offers 180,000 actions/s to three cores. A retry carries only the rest of its call's timeout, so the node took it for a call with a short one, started it, and let it time out.
A connection now remembers the longest timeout that the queue has refused in the last 2.5 s, and [the margin for a late start](lasting-overload.md#a-refused-call-keeps-its-order) follows that.

| | Committed/s in the overload | Uncommitted actions | Of those, without code 201 |
|---|---|---|---|
| Before | 43,400 | 1,623,101 | 1,068 |
| After | 53,100 | 1,506,450 | 9 |

With all changes and the checker, which passed, four cores committed 70,600 of 195,000/s, and 19 of 1,458,368 other actions lacked that code. Offered 90,000/s in another run, they committed 62,700/s, and at most 77,000 in a second.

The guest's speed varied by more than these differences in commits. On seven cores, three times 80,000/s committed 150,000/s before any change, but saturated the bots, whose own delay left 152,000 actions without that code.

A margin of four latencies for every request was not built, because it would starve callers with short timeouts. Nor was an SDK rule against late retries, which needs three SDKs.

## A refusal is still no rejection

An SDK could report a call as rejected if a node had marked each of its attempts as never started. That would spare the game a `Resolve`. **It was not built.**

- The released SDKs promise that a call that runs out of time is never rejected. A service that gives up on a rejection, and repeats an unknown call, would drop purchases in an overload.
- Every present rejection also rules out the other copies of the request. This one would not: the same ID, submitted again or by a replacement process, may commit.
- A stored rejection would be final, but needs a log entry for each of the calls that there is no capacity for.

So the report's `unanswered_count` still includes the calls that end with code 201.

## Where the drain after a restart went

`cluster-restart --scale 0.3 --rate 50000 --duration 40s` on seven cores, whose capacity is 130,000/s. For five seconds after the first commits, all cores were busy and 20,000 to 60,000/s committed. The shares are of the nodes' profiles in four of them.

| Work | Share |
|---|---|
| Applying entries, mostly the followers' replay of the log from before the outage | 70% |
| The gateways' loops, with up to 250,000 refusals a second | 7% |
| Faulting in the heap | 5% |

Refusals, retries and the SDK's window were not the loss: once the replay had ended, the backlog drained at 120,000 to 133,000/s. It took 11.8 and 10.4 s in all. With the later changes to the replay and those of this entry together, it took 5.0 s, and the longest wait was 5.7 s instead of 12.4 and 11.1.

## The backlog's share

Deferred requests counted toward the half for the oldest requests, but could not start by it. Queued new calls took it. Simulated with Zipf rates; the cells are the longest wait in s.

| Variant | 4 s without a quorum, 5 s at 60% of the load, then 125% | Deficit of 25% for 24 s |
|---|---|---|
| Before | 21.5 | 17.1 |
| **Deferred requests may start by that half** | 15.0 | 17.4 |
| And queued new calls may not, while they wait (e92c4d68, removed in c49c269a) | 14.5 | 17.4 |

## What stands in the way

- **The slowest gateways bear a whole deficit.** On twelve machines that committed 534,000 of 600,000 actions/s, two nodes had a median of 2 s and the others of about 0.3 s. The p99 was 24 to 31 s, and the busiest bots reached their bound on pending calls.
  A simulation of six gateways shows the pattern if two have 40 ms more latency: they reach their target first, and hold the others below theirs. After 20 s at a deficit of 12%, they are 6.5 and 8.3 s behind, and the others 0.1 s.

  | Attempt, simulated | Those two, s | If instead the others start with a base latency that is 60 ms too high |
  |---|---|---|
  | None | 6.5; 8.3 | 6.6; 8.1 |
  | The base latency rises eight times more slowly | 6.5; 8.4 | 6.6; 8.1 |
  | A gateway with a backlog allows 60 ms more | 5.8; 8.6 | 6.3; 8.0 |
  | Both | 5.7; 4.6 | 6.7; 7.7 |

  The last more than doubles the cluster's queue, and was not kept. Gateways would have to share their waits, or send clients to each other. `TestKnownIssueSlowerGatewayBearsAWholeDeficit` shows it.
- In a deficit of 25% for 24 s, arrival order would give at most 8 s. The half that protects light connections from a flood costs the busy ones the rest. On a large cluster, one busy instance also exceeds the sixth of a node from which its age does not count.
- The calls of 20 and 40 s on twelve machines are not explained. [A saturated key](../bugs/saturated-key-blocked-the-backlog.md) did make other calls of the backlog wait that long, but nothing shows that those runs had one.
  Sixteen simulated runs of 40 s, at 90 to 103% of the capacity with pauses or lost shards, did not show the pattern: where the p99 was below 2 s, no call took over 3.1 s.
