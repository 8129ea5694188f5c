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

**Still open.** Within one credential, a caller that names thousands of locations of a shard looks like as many instances, and can use up their share.

**Tests.** `TestOneCredentialGetsHalfOfTheSessionSlots`, `TestRepeatedRenewalsLeaveSessionSlotsToTheSameCredential`, `TestOneCredentialLeavesSessionSlotsInTheRouterAndOnARemoteLeader`,
`TestSessionCallsIdentifyTheirCredential`, `TestKnownIssueOneCallerTakesItsCredentialsSessionSlots`.
