# One instance's renewals took all session slots of a leader

**Found by** an independent tester (a model) of stress and bad input, as [a limit of an earlier fix](reader-takes-shared-capacity.md).

**How it showed.** A node passed on all 5,000 renewals of one location, and a leader has 4,096 slots. The renewals of other instances are then refused.

**Cause.** The session budget counts bytes, and admits more calls than the leader and the router, which did not know the caller.

**Fix.** A node has at most 32 calls of each type in flight for one credential and location. **Cost.** A lock and an allocation for each session call.

**Rejected.** A limit for each credential in the gateway: instances may share one, and a stalled shard would then block their renewals on healthy shards. [The router and the leader](credential-took-all-session-slots.md) apply one for each shard.

**Test.** `TestRenewalsOfOneLocationLeaveTheSlotsOfOthers`.
