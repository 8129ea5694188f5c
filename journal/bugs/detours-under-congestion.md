# Detours turned a short outage into a collapse

**Found by** an independent tester (a model) of network faults, with six nodes in network namespaces, each limited to twice the bandwidth that the busiest needs.

**How it showed.** One node lost power for 4 s. After its return the cluster committed 500 to 1,500 of 6,000 actions/s until the run ended, with about 200 detours and no cut link.

**Cause.** The catch-up filled the links, so a relay answered sooner than the link, and the path changed. Relayed frames use the relay's link twice, and each change repeats calls and appends, so further links took detours.

**Fix.** A link that delivers bytes is alive, however late, and takes no detour. It carries no deltas while it is late. Relays open spare links within a budget. These rules come from [congestion.md](../design/congestion.md)
and [connection-storm.md](../design/connection-storm.md). Also, a delayed probe of an earlier detour no longer starts one.

| One run each, at a load average of 35 to 65 | Rate at the end, of 6,000/s | Worst p99 of a second | Detours |
|---|---|---|---|
| Power loss of one node for 4 s | 6,012 | 0.5 s | 0 |
| Power loss of all nodes for 5.6 s | 5,976 | 12.2 s | 0 |

The fixed retransmission timeout of the channels, which the tester suspected too, was not changed, because those runs recover without that.

**Cost.** A link that is slow but never silent for 150 ms is no longer bypassed. Stamps grow by 8 bytes, and probes by 16.

**Tests.** `TestCongestedLinkCausesNoDetour`, `TestCongestedLinkCarriesNoDeltas`, `TestDelayedProbeOfAnEarlierDetourStartsNone` and `TestStalledClusterDoesNotConnectAllItsNodes`.

**What remained** is fixed in [catch-up-on-a-full-link.md](catch-up-on-a-full-link.md). If one node had only 1.3 times the bandwidth that it needed and another returned from a power loss, calls waited 7 to 26 s. The limited node won most elections and had to supply
the catch-up. An exponential backoff of the channels' retransmissions gave 18.4 and 0.8 s, against 7.1 s without it, and was not kept.
