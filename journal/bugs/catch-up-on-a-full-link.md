# A catch-up on a nearly full link made calls wait for up to 36 s

**Found by** an independent tester (a model) of network faults. One of six nodes was limited to 1.3 times the bandwidth that it needed, and another lost power for 3 s.

**How it showed.** If the limited node won the elections, calls waited 2.9 to 36 s, in one run until 17 s after the load had ended.

**Causes.** Counts of each service's bytes showed the first two. The other two were found by reading, and their share was not measured.

- The returning node's backlog, 15 to 23 Mbit at a time, shared a connection with the heartbeats, calls and packets of the two nodes. They waited behind it for up to 10 s.
- Deltas went on for the node that was off, and waited in its queue.
- A channel sent its unacknowledged messages again after 150 ms, and the receiver replicated each copy. A delay thus caused more traffic.
- A follower that catches up got deltas too.

**Fix.**

- Once an append holds 64 KiB of committed entries, the follower's appends take the connection of snapshots, until one is acknowledged within 100 ms and a round trip.
- After its timeout, a channel with more than 512 bytes in flight sends a query along the same path. It repeats the messages only if the answer does not acknowledge them.
- A node that is silent or catches up gets no deltas.

| Build, at 6,000 actions/s and a load average of 40 to 170 | Longest wait of each run, s |
|---|---|
| Before | 36.2, 8.7, 2.9 |
| Queries, in runs in which another node won the elections | 0.7, 1.1 |
| Queries, and no deltas for a silent node, with the limit on the winner | 11.5 |
| All, with the limit on the winner | 1.5, 1.7, 1.1, 1.6 |
| All, with the original script | 0.9 |

The catch-up's connection was not measured without the other changes. Moving the leaders off a congested node, as in [congestion.md](../design/congestion.md), was not built again: it needs several congested links, and for
most of the wait there was one.

**Cost.** The protocol between nodes has a new service and a new kind of packet. Lost messages above 512 bytes are repeated one exchange later. A catch-up shares its connection with
snapshots, and the first one has to dial it. Under the limit, it took up to 15 s, during which the follower executed its entries itself.

**Tests.** `TestBacklogOfAFollowerStaysOffTheMainConnection`, `TestLateMessagesAreNotSentAgain` and `TestNodeThatIsSilentOrCatchesUpGetsNoDeltas` fail without their change.
`TestLostMessagesAreSentAgainOnALinkOfAnyDelay` covers the repetition. The whole was run only in network namespaces, which need root.
