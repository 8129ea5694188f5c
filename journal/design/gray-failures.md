# Partial failures

## Problem

Clean failures were handled, and partial ones were not. On 6 machines, a one-way cut of one rack cost 71 healthy instances their sessions, and one cut
link stalled 7% of the actions until its repair. The causes:

- Two leaders, or a gateway and a leader, had only their direct link. Each leader still had a majority, so none moved.
- A node counted as connected if it heard any other, and the nodes of a cut-off rack hear each other. It answered pings, so its clients stayed.
- A router took any frame of a leader for an answer. A former leader behind a one-way cut keeps sending calls and probes.
- A leader applies only what its own disk has. With syncs of 200 ms it never reached the stall timeout, and the topology moved it after 4.5 s.
- The SDK doubled its timeouts at each failover, and reset them only in a check that a client with few calls reaches when its node is already silent.

## Options

Only the last was built.

| option | for | against |
|---|---|---|
| Move leaders until all pairs of them are linked | No new path | Gateways need every leader too, and one cut link already leaves a gateway without some. It needs the topology, which takes seconds |
| Send all calls through the relays of large clusters | Exists, and loses no frame | Each frame is kept and acknowledged, and each node gets a 20 ms timer, also while all is well |
| Heartbeats on every link | Simple | Packets and wakeups grow with the square of the cluster |
| TCP's own statistics | Free | Linux only, wrong behind a proxy, and absent from the simulator |
| **Stamps that share the writes of other frames, and a stateless relay** | No packet or timer while healthy. It measures delay, so it finds a lossy link too | Frames in flight at the change are lost, and their calls are retried |

The layer lies under Raft too, so a cut link costs no fault tolerance.

## Rules, and why

- **A detour needs a relay that answers while the link does not.** A timeout alone would reroute around every pause. Under `overload` at eight times the
  capacity of 6 cores there was no detour and no election.
- **Only the second unanswered stamp has a timeout.** The last frame of an exchange is never answered. The first version still probed sparse two-way traffic, whose
  stamps cross on the wire: 138 to 1,088 probes in 500 rounds. An echo of the first stamp now promotes the second.
- **The return compares the link with the detour.** A fixed bound would keep a busy machine on its detours. An idle link with 20% loss often looks healthy, so the
  required time doubles with each relapse.
- **A relay serves only its existing peers, and forwarding is no use of a link.** Otherwise the probes for a dead rack would spread through a large cluster.
- **A node is isolated only if its side also has no shard's majority.** With a count of nodes alone, three survivors of seven would refuse the shards that they can serve.

## Measurements

One shared 32-core machine with a load average of 20 to 130, so the figures vary with the load. All runs have 6,000 actions/s on 6 nodes.

`meridian bench gray-failures --scale 0.1 --stored-scale 0.1`. The checker passed, and no session was lost, in each. The longest wait of any call, in s:

| build | rack, outbound | rack, inbound | cut link | 20% loss | slow disk |
|---|---|---|---|---|---|
| Detours and isolation, `--duration 100s` | 1.25 | 0.98 | 0.34 | 0.56 | **2.31** |
| And the transfer from a slow disk, and the router's rule | 1.89 | **4.01** | 0.31 | 0.59 | 0.72 |
| And the SDK's reset | 1.20 | 1.60 | 0.65 | 0.47 | 0.46 |

The 4.01 s came with 2.0 and then 4.3 s in successive faults of `machine-loss`, for about 1% of one second's calls. That doubling led to the SDK's reset, which a unit test
confirms. The slow calls themselves were not traced, and one further run of `machine-loss` without the fix did not show them.

The proxies only imitate TCP, so the cuts were repeated on the kernel's: six network namespaces, and a router that drops packets by source and destination. Each
cut lasted 14 s. This kernel has no `netem`, so loss was not repeated.

| | rack, outbound | rack, inbound | one link, one way | lost sessions | unanswered actions |
|---|---|---|---|---|---|
| First release: seconds with a p99 above 1 s, in the cut | 7 | 14 | 14 | 16 | 19,124 |
| Now: the worst second's p99, ms | 750 | 762 | 199 | 0 | 0 |

The first release also had such a p99 in all 16 s after each rack's repair. Its run had about twice the machine load.

The cost while healthy, in two pairs of simultaneous runs of `peak --scale 0.01 --nodes 6`, each in its own network namespace:

| actions/s | packets an action, before | after | CPU an action, µs, before | after |
|---|---|---|---|---|
| 50 | 55.8, 55.5 | 55.5, 56.4 | 13,515, 11,994 | 13,797, 12,271 |
| 3,000 | 4.91, 4.90 | 5.06, 4.81 | 753, 753 | 779, 747 |

## The simulator

Its first check of lasting cuts failed in 19 of 600 seeds, and then in 20 of 701. Most were faults of the check: timers of earlier faults healed the cut, and removed nodes,
which it had not cut, served as relays. Three were the router's fault above. Then 800 seeds passed, with 185 cuts and 7,400 probes. The planted bugs
`take-no-detour` and `calls-show-that-a-leader-hears` are the first release's behavior, and both are caught.

## The slow disk

A cgroup limit needs privileges, and a flag in the node would let it know that it is measured. A seccomp filter with a user-space listener needs neither, and delays the real
system calls. The first listener ended when a signal made `poll` report `POLLERR`, and the node's next write then failed with `ENOSYS`.

## Not solved

**Loss on all links of one node** leaves no better path. With 20% of one node's packets lost, out or in, the longest waits were 2.9 s: the node is isolated only at times, and the
topology gives it leaders again. With 3% it was 9.1 s, because it keeps its leaders and clients, and tries one relay after another. No session was lost. The proxies' model, a
timeout for every lost segment, is much harsher than Linux at 3%. A fix would mark a node that keeps changing paths to most peers, while they do not, as unfit for leaders and clients.
