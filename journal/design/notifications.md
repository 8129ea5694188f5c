# Notifications

## Problem

An instance had to poll to learn of a fill, a deposit or a takeover. The feed has no filter, and a node serves 32. The goal was a push within 100 ms of the
commit at p99, with all 3,000 instances subscribed, for at most 10% more CPU, in a design that also suits 100,000. On separate machines, delay grows with the packet rate.

A first version is in `8eb307d`, which was never released. This one is its port, with the changes below.

## Design

These choices were made by reasoning, and only the chosen option was built.

| Question | Rejected | Chosen |
|---|---|---|
| What is subscribed | A list of accounts. Each checkout needs another request and a catch-up, and each SDK must track its leases | The session. The account's row has its lease at the commit |
| How a new leader resumes | From the history, which lacks a takeover's former holder and, off the actor's shard, the acting session. By a gap for the whole shard, which adds 133,000 reads to the loss of one node in three | Every replica keeps the notifications |
| How a node gets them | A stream from each leader, which needs its own failover. A second hop through the location's shard, which adds a poll interval and costs shards squared | A long poll through the router |

**Order.** A shard applies deposits in any order. Releasing only up to its closed timestamp would give an exact cursor, but one failed shard would then stop
the notifications of all. So a notification is released once its own account has no reservation. A resumption may then repeat some, and the SDK drops them.

**Overflow.** Ending a full stream's subscription could repeat for ever, since the catch-up fills it again. The node instead notes the slots that the stream missed, in 2 KiB.

## What the port changed

**A poll no longer lists its locations.** Each did, so 100,000 instances on 96 shards would have meant 384 million encoded locations a second. An exact set at each leader
needs removals, and memory in instances times shards. A filter in each poll is 8 KiB 40 times a second for each pair of a node and a shard. So the leader caches a filter of 65,536 bits,
and a poll names it and the joiners. An ended subscription leaves a stale bit, and the node has its filters rebuilt once the ended ones outnumber the live ones. By
calculation, 100,000 locations send a notification to at most 1.5 nodes too many. A subscription still costs one list element for each shard, once, like the fence of its session, and a new leader
gets each node's list once. `TestPollSizeIsIndependentOfSubscriptionCount` checks the size. Nothing was run with 100,000 instances.

**Shards always keep notifications.** A logged input had switched them on at the first poll. Each log then began at its own shard's clock, while a resume timestamp is the lowest
of all clocks, so a resumption just after the first subscription got a gap. The switch existed for the fills, which [the history now has](settled-orders.md) anyway. That removed only one cause:
an idle shard's clock can also be older than what a busy one has evicted. So a poll with a joiner waits until the shard's clock has reached the present. `TestResumptionRightAfterFirstSubscriptionHasNoGap` has both cases.

**The end of a session waits for every shard.** It had been sent when the first shard revoked the session, while another could still commit under it. Only the location's shard now sends it, when its fence is complete. The checker
had relied on the early end: it now follows the revocations of each slot, and excuses a missing notification only if its transaction may have been undecided when the lease ended.

**Shards report revoked credentials.** A poll serves many credentials, so a shard cannot refuse it, and a node that is cut off from the topology would have kept pushing. A reply
lists the shard's revocations beyond the count in the poll, and the node ends those subscriptions before it reads that reply's notifications.

**A subscription replaces only one of the same session.** It had replaced any of its location on the stream. A client that resumed a replaced session would thus have silently ended its successor's. This was found by reading.

**A batch names its subscription.** Closing is local to the SDK, so the node kept queueing resume timestamps for the closed subscription. They reached its successor on the same stream before the replay,
which was then dropped without a gap. Ignoring batches until the response would not do, because the replay may precede it, and an unsubscribe request would leave the batches in flight. So batches repeat a
`subscription_id`. The IDs increase, so that a delayed retry cannot replace its successor.

**A repeated `Subscribe` continues its subscription.** A follower sends one every 2.5 s to detect a failed node. Each was a resumption, and so caused a gap once an unavailable shard had held the resume timestamp
back for longer than the retention. Since the answer now needs no shard, a node that is cut off refuses it. Such a node also ends its dedicated streams, which had stayed open and silent.

## Measurements of the port

The machine was shared, at a load average of 20 to 68 on 32 cores. CPU is the ledger's, in µs an action. All runs have `--stored-scale 0`.

| Command | CPU without subscribers | With | Delay p99, ms |
|---|---|---|---|
| `peak --scale 0.1 --duration 10s`, verified, load about 25 | 546 | 564 | 65 |
| The same without the checker, alternating, load 60 to 68 | 331, 397, 492 | 445, 442, 469 | 159, 71, 69 |
| `market-crash --scale 0.1 --duration 12s`, verified | | 429 | 69 |

Those runs differ by more than the cost that was sought, and in the one with 159 ms the actions' own p99 was 251 ms. In the profile of `market-crash`, all functions of notifications had 2.5% of the nodes' samples. That omits
the router's and the sockets' share. Polls are a fixed cost, so their share should fall at the full rate.

| At `--scale 0.03`, verified | Notifications | Gaps | Delay p99, ms |
|---|---|---|---|
| `rolling-restart` | 25,783 | 0 | 61 |
| `rack-loss` | 25,473 | 0 | 62 |
| `frozen-instance` | 25,627 | 0 | 58 |
| `cluster-restart` | 25,907 | 16 | 66 |
| `quorum-loss` | 24,825 | 47 | 166 |

The checker derives the required notifications from the history. It found no fault in 2,032 seeds of the simulator. Twenty of them, on an intermediate commit, ended before it ran,
because the cluster did not become healthy; the first 500 seeds of that range passed on a later one. Ten planted bugs were caught within 260 seeds. A weaker form of one, an early end of a session
that only a joining subscriber is told of, was not caught in 400 seeds, and has a Go test.

## The poll interval and the linger

These figures are of the first version, at the full rate. The hashes are of commits that were squashed into `8eb307d`.

`meridian bench --stored-scale 0 --skip-verification`, with and without `--with-notifications`, on a 32-core guest. `peak` has 7,300 notifications a second.
CPU is the ledger's, in µs an action. Each cell lists the runs in order.

### A timer for each poll (5e10815), `peak --duration 15s`

| Setting | CPU | Delay p99, ms | Packets an action |
|---|---|---|---|
| Before notifications (b39c89c) | 159, 148, 120 | | 1.58, 1.96, 1.56 |
| No subscriber | 131, 127, 125 | | 1.42, 1.40, 1.54 |
| Subscribed; polls every 15 ms, linger 40 ms | 142, 144, 139 | 62, 61, 61 | 1.61, 1.70, 1.74 |

That is 8, 14 and 12% more, or about 120 µs a notification. In a profile on a saturated machine, no function of the notifications reached 0.5%. The
likely cost was in wakeups and packets: 2,400 polls a second, each with its own timer.

### Polls that start together (e62a8a4)

They also reuse the decoded list of sessions. The host was busy: the guest's processors waited for it for up to 250 s in 90 s, and the
runs without a subscriber differ by more than the cost that was sought.

| Workload | Setting | CPU | Delay p99, ms | Packets an action |
|---|---|---|---|---|
| `peak --duration 10s` | No subscriber | 182, 146, 136 | | 1.72, 1.69, 1.60 |
| | **Polls every 25 ms, linger 40 ms** | 146, 136, 143 | 71, 74, 82 | 1.93, 1.28, 2.05 |
| | Linger 55 ms | 143 | 85 | 1.64 |
| | Polls every 45 ms | 150 | 92 | 1.72 |
| `market-crash --duration 16s` | No subscriber | 133, 116 | | 1.51, 1.52 |
| | **Polls every 25 ms, linger 40 ms** | 119, 124 | 81, 75 | 1.53, 1.61 |
| `market-crash --duration 12s`, verified | The same | 129 | 78 | 1.54 |

Neither longer wait showed a gain that was worth its delay. The third pair of `peak` was profiled. Its largest increase, 2.5% of the CPU, was in writes to
clients' sockets: an instance that sends nothing within the linger needs a write of its own.

### The repeat on a quiet machine

`peak --stored-scale 0 --duration 20s` without the checker, three times in alternation: 5882024 without subscribers, and f496354, which differs only in how much heap it populates, with them.
The CPU was 145, 125 and 133 µs an action without, and 141, 131 and 146 with: 6% more at the median, within the range of the runs. The delay's p99 was 71 ms in each, with no gap.

**Random splits and merges.** `TestSubscribersMissNothingAcrossRandomResharding` runs the real hubs and publishers over modelled shards in simulated time, with up to 1,000 splits and merges in a seed, subscribers that lag for 1.5 s, and polls that arrive late
or twice. It found no bug in 5,000 seeds. Each of six bugs that were planted in the handling of splits, merges and late replies failed 31 to 185 of its 200 seeds. A fifth of the deposits lie in gaps, since a new shard retains nothing from before its split.
