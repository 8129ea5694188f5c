# An audit failed when its node stopped

**Found by** a developer (a model), by reading.

**Symptom.** With four loops of `meridian audit` on three processes, the calls in flight failed when their node was killed (2), stopped (4) or paused (1, after 15 s). A script cannot tell that exit status from a failed audit.

**Cause.** The command made one call.

**Fix.** It chooses a node again, up to three times, unless the node has answered that a shard stayed unavailable. In the same run, none of 1,157 audits failed.

**Test.** `TestAuditContinuesOnAnotherNode`.

## The benchmark's audit that hung for 145 s

That was [seen once](../measurements/power-loss.md), when the first address had lost power. The benchmark tries its nodes in turn, on connections from before the fault, and gRPC had no keepalive then: 52dec6fe added it, for the same hang of `status`.
The run's record is gone, so this cause is inferred. Today a call to a silent node ends after 15 s, as the paused node above shows, and `client/keepalive_test.go` tests it.
