# 100,000 instances

The target is 100,000 instances of 40 players at 600,000 actions/s. Connections, renewals and the ends of sessions must not grow with instances times shards.
The workloads are `many-instances` and `many-instances-restart`. **The targets for their latency, CPU and reclaim are not met.** The only recorded run, `many-instances --scale 0.3 --stored-scale 0 --duration 20s` at ad0d759 on 32 cores,
committed 66,000 to 69,000 of the 180,000 actions/s in its last seconds, with some waits of 13 to 16 s. It was stopped after 150 s, before its report. The cause is not known.
Three limits were removed.

## Direct links

Every client opened a link to every leader, so each node would have needed 100,000 connections, twice its limit.

- **Permits for the first clients to ask** (5dfcd49). The holders of 5,000 permits still dialed every leader, which took 38% of the bots' CPU at the start of a run.
- **Routes only while the cluster has few clients** (6801c2c, kept). A node gives routes while it is the home of at most its share of 10,000 clients. It counts home
  streams and not connections, because clients that start together would all pass a threshold on connections before any had dialed.

A call that is not routed takes up to one more round trip.

## Fences in memory

With more than 32,768 open sessions, each checkpoint evicted every fence. The next action of each session then read its fence from the store while the shard waited.
A shard now keeps the fences that it uses in memory (1d5c8fd). The gain by itself was not measured.

## Batched fences

Each open and each end of a session took a message to every shard, a confirmation and a history record there. From entry version 6 on, a shard sends its changes together,
and after 64 messages only once in a tick (3bdf04c). One run of a burst of session changes, on the state machines alone:

| Shards | Messages before | After | History records before | After | Seconds before | After |
|---|---|---|---|---|---|---|
| 12 | 220,000 | 31,680 | 120,000 | 25,840 | 0.47 | 0.27 |
| 48 | 940,000 | 180,480 | 480,000 | 100,240 | 3.9 | 2.4 |
| 192 | 3,820,000 | 1,466,880 | 1,920,000 | 743,440 | 23.5 | 13.4 |

The gain falls as the shards grow, since each batch still goes to every shard, and every shard still stores each fence.
