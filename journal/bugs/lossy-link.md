# A lossy link was no longer bypassed

**Found by** an independent tester (a model) of the transport.

**How it showed.** With 10% loss between two of three nodes, calls waited 4.2 to 12.6 s. Release a3c38c8 stayed below 1 s.

**Cause.** Since [detours under congestion](detours-under-congestion.md), a link that delivers any byte took no detour.

**Fix.** A late link that loses packets is replaced by a path that loses none and queues a probe for at most 10 ms. Every path passes the queue of a saturated
interface, so that still causes no detour. The frames return when the loss ends. Calls waited 0.8 and 0.6 s.

**Cost.** A byte in each probe. The measurement of loss needs Linux, and does not see beyond a TCP proxy.

**Test.** `TestLossyLinkIsBypassedUntilTheLossEnds`.
