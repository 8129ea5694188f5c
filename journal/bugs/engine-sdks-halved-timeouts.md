# The C++ and C# SDKs waited half as long as documented

**Found by** an independent reviewer (a model), by reading.

**Symptom.** They changed nodes after 0.6 s of codes 200 and 202 instead of over a second, and waited 8 failover timeouts after an outage instead of 16.

**Cause.** 886605d8 halved the Go SDK's default timeout and doubled its factors. These SDKs got the new timeout with the old factors, and no conformance test fixed a duration.

**Fix.** They have Go's values: 6 timeouts for unreachable shards, 16 after an outage and at most 32, 2 for the answer to a probe, 20 for the calls of a former connection, and a jitter of a quarter.

**Cost.** They leave a partitioned node 0.6 s later.

**Tests.** The conformance tests `TestNodeMayReportUnreachableShardsForSixTimeouts` and `TestFailoverTimeoutIsSixteenTimesAsLongAfterAnOutage` failed for C++ and C#. [The table of durations](../design/sdk-conformance.md) now checks the others too, except the limit of 32.

`TestSlowOrOverloadedShardCausesNoFailover` still waited for only three timeouts, so an SDK that took code 201 for an unreachable shard passed it, as an independent tester (a model) showed. It now waits for 21 pings, which is over six.
