# Notifications

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

## Problem

An instance had to poll to learn of a fill, a deposit or a takeover. The feed has no filter, and a node serves 32. The goal was a push within 100 ms of the
commit at p99, with all 3,000 instances subscribed, for at most 10% more CPU and none without a subscriber. On separate machines, delay grows with the packet rate.

## Design

The first three choices were made by reasoning, and only the chosen option was built.

| Question | Rejected | Chosen |
|---|---|---|
| What is subscribed | A list of accounts. Each checkout needs another request and a catch-up, and each SDK must track its leases | The session. The account's row has its lease at the commit |
| How a new leader resumes | From the history, which lacks a takeover's former holder and, off the actor's shard, the acting session. By a gap for the whole shard, which adds 133,000 reads to the loss of one node in three | Every replica keeps the notifications, from execution or from deltas |
| How a node gets them | A stream from each leader, which needs its own failover and state for each node | A long poll through the router, which names its sessions and its position |

**Order.** A shard applies deposits in any order. Releasing only up to its closed timestamp would give an exact cursor, but one failed shard would then stop
the notifications of all. So a notification is released once its own account has no reservation. A resumption may then repeat some, and the SDK drops them.

**Overflow.** Ending a full stream's subscription could repeat for ever, since the catch-up fills it again. The node instead notes the slots that the stream missed, in 2 KiB.

**No cost without a subscriber.** The fills that a settlement names are replicated state, because the settlement is a message between shards. A logged input therefore starts
and ends all the work. The fills stay out of the history, where programs for the first release would meet a new effect type.

## Measurements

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

## Checks

The checker derives the required notifications from the history. 1,500 seeds of the simulator passed, with 59,222 notifications, 10,456 gaps and 16,557 repeats that
were dropped. Each of eight planted bugs was caught within 112 seeds. The first release has no subscription, so these tests cannot run on it.

Reading the settlement code showed that a payable whose fee took all of a fill's value had no operation, and so never left its queue.
`TestFillWhoseFeeTakesAllItsValueIsSettledOnce` fails without the fix.

## The repeat on a quiet machine

`peak --stored-scale 0 --duration 20s` without the checker, three times in alternation: 5882024 without subscribers, and f496354, which differs only in how much heap it populates, with them.
The CPU was 145, 125 and 133 µs an action without, and 141, 131 and 146 with: 6% more at the median, within the range of the runs. The delay's p99 was 71 ms in each, with no gap.
