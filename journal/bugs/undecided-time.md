# The cluster's time cannot always be decided

> The behaviour below has been replaced: see [the cluster's time is an interval](../design/time-interval.md).

The simulator's seed 11033930 showed it: all nodes had restarted, no majority of the clocks agreed, and nothing committed for 30 s. The simulator was then changed to wait for the time
before a lasting cut, which hid the stall. That wait is gone again, so such a seed fails. The behaviour itself stays, because no fix is safe.

**The wait, and a fallback time that is behind.** Two nodes of three start, with clocks that show T and T + 1 h. Either may be the correct one, and the two cases look the same to both nodes.
Any time that they take is an hour wrong in one case, in which a majority of the clocks is correct. So they can only wait for the third node, or answer wrongly. A shorter wait would fill expired orders
after every staggered restart, and an endless one would make one lost machine and one wrong clock an outage. A stored last time excludes only a clock that is behind the shutdown.
An attempt in 8eb307d changed only the simulator, and allowed it a time that is behind. It was not applied again.

**Timestamps that ran ahead.** When most clocks step forward, the nodes see the same as when clocks that were behind are corrected, which they must follow. Timestamps are the serial order,
and clients have them, so they cannot be lowered afterwards.

**Tests.** `TestKnownIssueMajorityWithDifferingClocksWaitsForTheTime`, `TestKnownIssueFallbackTimeIsBehindTheCorrectClocks` and `TestKnownIssueTimestampsStayAheadAfterMostClocksWere`.

`ledger` seed 83002310 fails in this way at 3314a3a: all three clocks had jumped and the nodes had restarted, and the shard was refusing calls before the lasting cut began.
