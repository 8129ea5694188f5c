# One node's monotonic clock moved the time of all nodes

**Found by** an independent tester (a model) of the core, at 8e4acb06. Every system clock was correct in both cases.

**Symptom.**

1. The first time server was suspended for 20 s while the two other nodes restarted. They then took its stale time as exact. Transactions committed 10 s after their `end_time`, and the time stayed uncertain until an operator acted.
2. The monotonic clock of a drained node jumped by an hour. All nodes followed, orders expired 30 minutes early, and timestamps were ahead for good.

**Cause.** A node changed its time by any distance on the word of one peer. [The earlier fix](stale-clock-samples.md) relied on the server noticing its own suspend, which needs a peer that has not restarted.
And a node that saw a peer's monotonic clock gain always concluded that it had been suspended itself.

**Fix.** A distant time needs a second witness.

| A peer's exact time is over 0.5 s away, and | The node |
|---|---|
| Its own system clock agrees with the peer | Adopts it, as before |
| Its own time was confirmed in the last 2.5 s | Ignores the peer, and polls the next server |
| Neither | Is uncertain between the two. Only a confirmation from 5 s later ends that, since no sample from before the fault counts by then |

When a peer's monotonic clock gains, the node still discards its samples. It discards its time only if its own system clock agrees with that peer.
At first any system clock that was ahead sufficed. Another tester (a model) saw jumps spread while a step of the clocks was pending (`TestJumpOfOneMonotonicClockMovesNoDisputedTime`).

The first script still failed after that, once: the resumed node got a new shard's leadership within half a second, and used its own stale time. So a node now also asks Linux, whose `CLOCK_BOOTTIME` counts a suspend.
That is a system call, so a reading makes it only if the system clock has moved against the monotonic one. The length is added to the time, which also spares the operator after a suspend of all machines.

| Not built | Why |
|---|---|
| Discard a peer's sample when it restarts, as the tester suggested | The samples of the other peers are as stale, and in a paused virtual machine so is the node's own |
| Distrust the time whenever the two local clocks part | A forward jump of the monotonic clock looks like a backward step of the system clock, which must have no effect. A faulty clock source moves both alike |

**What remains.** After a fault that Linux does not report, the faulty node itself uses its wrong time until its next exchange, a second or two. If it leads a shard then, and the jump was forward, that shard's timestamps are ahead for good. By the second row above no rule on one node can tell.

**Cost.** A node whose two clocks both stood still is uncertain for 5 s, where it used to take the first answer. Each reading of the time also reads the system clock. No frame changes.

**Tests.** `TestSuspendedServerSetsNobodyBackAfterAllOthersHaveRestarted` and `TestJumpOfOneMonotonicClockMovesNoOtherNode` fail on the old code in all 12 cases. `TestReportedSuspendLeavesNoStaleReading` covers the report. `TestNodeWhoseClocksBothStoodStillStopsTrustingThemAtItsNextPoll` guards what the old code did right.
