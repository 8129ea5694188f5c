# A thousand nodes that connected to each other

> The budget of links is on main. The two rules that keep relayed frames, and in large clusters those of the clock and the topology, off detours are only in `8eb307d`, which was never released: they
> give up the promise that a cut link is bypassed, and [a late link no longer causes a detour](../bugs/detours-under-congestion.md). Main was not run at these sizes. The other hashes here are of commits that were squashed into `8eb307d`.

**Problem.** 1,008 nodes on 48 machines had held 60,000 actions/s with the first release. With `b39c89c` the players could not even log in, and the cluster had not recovered three minutes later.
Each machine had 21,000 sockets, which is every pair of nodes, and sent 60,000 to 80,000 packets a second. Half of a node's profile was TLS handshakes. The logs had 124,000 detours and 1.2 million failed dials.

**Cause.** The login of 400,000 players takes the tunnels near their limit for some seconds. A [relay](scale.md#relays) whose hops all time out connects straight to the destination, as its last resort, with no bound. The new
[detours](gray-failures.md) watched the same links, and reported each change of path as a lost connection, which made the relays suspect them sooner. The handshakes then kept every link slow.

**Fix.** A node may open 16 links beside its best paths at once, and two more a second. Relayed frames take no detour. In `TestStalledClusterDoesNotConnectAllItsNodes` a node of 240 had 184 connections
on average without the budget, and has at most 65. A longer first timeout for the detours was dropped, because a link that is cut from the start must still get one within 500 ms.

| `peak-uniform --stored-scale 0`, 336 shards, no checker | Sockets a machine | Login | Result |
|---|---|---|---|
| Before | 21,000 | Failed | Never recovered |
| After, switching settings in turn, one of them a single processor | 3,100 | Failed | Syncs took up to 875 ms while there was one processor |
| After, default settings | 3,100 | 11.7 s | 60,000/s: p50 58 ms, p99 205, worst window 274; 3,289 µs and 23 packets an action; 4 elections |
| After, switching between write pauses of 1.6, 4 and 8 ms and rounds of 5 ms | | 30 s | Stopped before its report |

So the collapse is gone in the run with default settings, but **the login is still near the limit**, with 5,700 detours of Raft links and direct calls, and the p99 is no better than the first release's 190 ms.
The target of 80 ms is missed. A call passes through up to three relays in each direction, and the 21 nodes of a machine keep 5 of its 8 cores busy, mostly in the kernel.

## One node on each machine

200 machines of one core (six had two), 66 shards and 10 racks, with `peak --scale 0.2` and the checker, on `de91657`. One rack lost power at second 37, and 60 instances were killed at second 40.
All 12,000 actions/s committed, with a p50 of 28 ms and a p99 of 139 ms; without relays it had been 1.5 s. The longest wait was 1.04 s, the players were back in 1.0 s, no session was lost, and 2.5 million records had no violation.
The p99 alternated between about 80 and 140 ms from second to second. On an idle node, the tunnel itself sent 800 packets every 2 s while the ledger's traffic was level.

## 988 machines

988 machines of one core and 4 GiB (six had four cores), 329 shards and 24 racks, with 12 load machines. **The cluster formed and imported its world, but never carried the load.** There were three starts of `peak`:

| Build | Cluster | Benchmark |
|---|---|---|
| `96fe186` | Not available after 130 s. The first node, which is the seed and the first clock server, logged 14,500 detours and received 28,000 packets a second. Five other nodes that were looked at had far less to do | The import took 12 s. The login failed: a session had expired |
| With the fix below, and joins spread over 20 s instead of 8 | Available 28 s after the start, with all 988 nodes | The import took 5 s. The login failed in the same way, on a load machine whose tunnel had lost six peers |
| The same cluster, after a power loss of one rack and its restart | 20 nodes of that rack and nodes 7 and 8 were down, and two shards had no leader | It did not start within 55 s |

**The fix.** Every node exchanges frames with the clock servers and the topology's leader. Once one of those was late, all 987 links to it were probed, through relays, 20 times a second, which kept it late. In a cluster of over 64 nodes
those frames now take no detour. The second start changed the joins too, so it does not show which of the two helped.

**Not explained,** because the machines were given back with their logs: why sessions expired in the login, why nodes 7 and 8 were down, and why shard 90 had no leader in one status although two of its replicas answered. Nodes 7 and 8 had one core,
and may have been voters of the topology group, with 1,000 connections each. This network also delays the first packet to a peer by seconds when many machines start to send at once. The median node had 94 connections, and the layout gives 62.

One more start was lost to a script that restarted the nodes before their ports were free.
