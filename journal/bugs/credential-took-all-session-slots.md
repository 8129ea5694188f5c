# One credential took all session slots of a shard

**Found by** the work on [one instance's renewals](renewals-took-all-session-slots.md), as a limit of that fix.

**How it showed.** On three nodes with one shard, one credential sent renewals without a pause for 6 s, and another location renewed its session.

| Flood | Other location | Renewals with code 201, before | After |
|---|---|---|---|
| 32 for each of 128 locations | Same credential | 64 of 74 | 0 of 24 |
| One for each of 12,000 locations | Another credential | 65 of 72 | 0 of 16 |

**Cause.** The router and the leader counted session calls without knowing their caller.

**Fix.** A session call carries a hash of its credential. The router and the leader each have 8,192 slots for a shard, in which a credential's own calls count
twice. One credential so keeps the 4,096 that a leader had. A location's second call of a type gets a slot only within half of [its credential's share](repeated-session-calls-and-the-total.md).

**Cost.** Every call takes 8 bytes more in memory, and a session call updates two maps in both places. Five rounds of 3,000 simultaneous opens of one credential took 57 to 173 ms, against 129 to 212 ms, and none was refused.
The queue is still in order of arrival: beside the floods, a renewal took up to 0.56 s.

**Tests.** `TestOneCredentialGetsHalfOfTheSessionSlots`, `TestRepeatedRenewalsLeaveSessionSlotsToTheSameCredential`, `TestOneCredentialLeavesSessionSlotsInTheRouterAndOnARemoteLeader`,
`TestSessionCallsIdentifyTheirCredential`.

## One stream took its credential's slots

**Found by** the work above, and then listed as a known issue (K41). A caller that names thousands of locations of a shard looks like as many instances to the router and the leader.

**How it showed.** On three nodes with one shard, one stream sent renewals of 12,000 locations without a pause. Another location of the same credential got code 201 for 177 of 227 renewals, and after the fix for 0 of 112.

**Fix.** A gateway passes on at most 3,072 session calls and 8,192 checkouts of one stream for one shard. That leaves a quarter of the credential's session slots, and the whole reserve of the checkouts.
The limit is for each shard, so a stalled one does not block a process's renewals on the others. Counting connections instead of locations on the leader was rejected: it needs a new field between nodes,
and beside a flood it would leave a process with many sessions one call at a time.

**Cost.** A session call takes a second lock, and a checkout one lock and one allocation. A single client that opens more than 3,072 sessions of one shard at once gets code 201 for the rest, and retries.

**What remains.** A flood of checkouts also makes the leader's queue stand, which refuses first attempts (189 of 231) and [admits by age](../design/saturated-leader.md). With retries, all of 75 checkouts beside the flood
committed, the slowest in 0.22 s instead of 0.61 s. A caller that floods through several streams is several callers (`TestKnownIssueSeveralStreamsTakeTheirCredentialsSessionSlots`). It is no attack that the credential could stop: whoever may renew a location may also replace its session.

**Tests.** `TestStreamThatNamesThousandsOfLocationsHasLimitedCallsOnAShard`, which fails without the fix, and `TestStreamThatNamesThousandsOfLocationsLeavesSlotsToItsCredential`. The second replaces the test of the known issue, which
called the leader directly and so bypassed the gateway.
