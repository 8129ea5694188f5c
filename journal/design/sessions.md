# Sessions after an outage

## Problem

On six small machines, 837 of 3,000 sessions expired one timeout after an outage of all shards had ended, while the cluster committed a
fraction of its saturation rate ([the final check](../measurements/final-check.md#open-findings)).

One machine reproduces it: `peak` with 3,000 instances at 20,000 actions/s, six nodes on 6 cores, the bots on 2, and
`{at: 10s, type: kill_nodes, target: all, duration: 8s}`. Every shard had a leader within 2 s of the restart, yet almost nothing committed for
25 s, and with 400,000 players a quarter of the run's actions were rejected for a lost session. All runs here use `--stored-scale 0` on a shared AMD EPYC guest. Each figure is one run,
without the checker unless stated.

## Cause

We expected a renewal to be stuck in a queue of the ledger. It was not. The clients opened 1,000 to 7,000 connections a second until the end of the run,
and dials took 68% of the bots' CPU.

1. A client whose handshake took 250 ms began another with the next node, and so on through all nodes. Each made the others slower.
2. A node that catches up answers no pings. All were catching up, so each client left its new node after 400 ms.
3. On each new link the client sent its whole backlog, with the renewal somewhere in it.
4. The shards counted that time against the sessions, because they had leaders.

The logs from the separate machines do not count connections, so the same cause there is an inference.

## Changes

| build, 100,000 players | lost sessions | unanswered actions | backlog, s |
|---|---|---|---|
| before | not recorded; 214,551 rejections | 206,257 | calls timed out |
| a grace period for sessions | 49 | 165,839 | calls timed out |
| and fewer overlapping handshakes | 0 | 0 | 18 |
| and [deferred requests](overload.md#deferred-requests), with renewals first | 0 | 0 | 31 |

In the third row new calls waited behind the backlog for 17 s. In the fourth their p99 was below 400 ms after 12 s.

**The grace period** is a second defence, for other SDKs and for causes that we have not seen. The leader chooses it and logs it as another kind of tick, so
stored logs replay as before. Two options were rejected without being built. Stopping the sessions' clock while the leader is overloaded would not
have helped, since the leaders were idle, and would keep a dead session for as long as an overload lasts. Letting actions renew a session fails because they go to other shards.

The cost: if over a quarter of the instances die and nothing replaces them, their sessions last 60 s instead of 10 s. A shard with fewer than four sessions
gets no grace period, since [a late renewal alone](../bugs/one-late-renewal-delays-expiry.md) no longer starts one.

**A node that reaches some shards but not the session's** was never suspected, so the session would expire. We found that by reading. The client now moves
when a renewal times out. In `quorum-loss` half the clients did so in the same instant, which raised the outage's background p99 to 159 ms at scale 0.25. With a
random phase for renewals it is 27 ms at full scale.

## A reboot of all nodes

These runs have 400,000 players at 15,000/s and an outage of 5 s, during which the nodes' files are evicted from the page cache and their log positions deleted.
No run lost a session.

| build | longest stall, s | whole run's background p99, ms |
|---|---|---|
| all of the above | 27.4, 27.4 | 16,777; 20,578 |
| and followers replay only after the node's leaders | 27.3 | 18,743 |
| and a client's timeouts stay long while its node is slow | 19.0, 17.9 | 202; 291 |
| the same without the order of replay | 31.5 | 3,506 |

The first two rows had a second flood of handshakes 15 s after the restart, when every client's timeouts were reset together.

**Why a rebooted node stayed suspect for 17 to 23 s.** A replica neither sends nor answers a recovery probe until its files are open, and after a reboot of all nodes
it needs an answer from every voter. In the logs from the separate machines, each group's replicas recovered within 0.1 s of each other, and the topology group, which has no
tables, within 1 s. Nodes that were not suspect needed 9 s for their first election too. Here, opening a shard took 0.04 to 0.13 s with a warm cache and idle cores, and 1.3 to 2.9 s cold on busy ones.
The probable cause is that the market seeks its books' headers once in each slot, which is 1,365 dependent reads. That is neither confirmed nor fixed.

**The rest of the stall** is the replay of up to 45 s of log on cold accounts.

## An outage without a restart

With `isolate_nodes` in place of `kill_nodes`, 100,000 players, 15,000/s and the checker, no session was lost and nothing was unanswered. New calls were normal 7 s after the
network healed. Little committed in the first 3 s, in which the bots' cores were saturated while they changed nodes.

## Not done

The runs on separate machines were not repeated. Packet loss on client connections and one-way cuts were not reproduced with real processes.

## Many sessions

With 900,000 live sessions, opens fell from 50,000/s to 480/s, an idle cluster's p50 was 267 ms, and a restart did not end. Each tick scanned all sessions
twice, each delta sorted and encoded them, and a replay repeated the scan for every logged tick. Every shard also loaded, and scanned after each checkpoint, a fence for each.

Sessions are now in a heap by the time at which they next need attention, a delta has only the changed ones, and a shard keeps about 32,000 fences in memory.
A lazy heap that a renewal leaves alone was not built: the count of overdue sessions would need a scan. An election and a checkpoint still visit all of a shard's own sessions.
`TestDeltaHoldsOnlyChangedSessions` cannot pass with the former format, which took over 7 bytes for each session.

`BenchmarkSessions` in `internal/bench/pathcost`, six shards, one run each on a machine with a load average of 50 to 80 on 32 cores:

| sessions | | opening all | bystanders' p99 while idle | restart of a node |
|---|---|---|---|---|
| 200,000 | before | 9.5 s | 46 ms | 1.8 s |
| | after | 5.5 s | 24 ms | 1.9 s |
| 900,000 | before | 79 s | 75 ms | 10.3 s |
| | after | 17 s | 10 ms | 3.7 s |
