# One undecided action blocked all players of a replaced session

Independent testers (models) of the ledger and of the clients' records found it. One player paid an account on a lost shard, and the instance restarted. Its other players on the healthy shard could be neither read nor checked out.

**Cause.** A shard revokes a session's leases in one step, after every vote under the session is decided, and refuses all its accounts meanwhile.

**Fix.** The step must wait, because the undecided action may commit with a later timestamp. From entry version 4, once such a vote is 500 ms old, the shard revokes the session in all slots but those
of its undecided votes. `SESSION_REVOKED` already has a range of slots, so a consumer of the feed needs no new rule. The fence's row stores the exceptions.

**Failed attempt.** 26d9344 released each lease at its account's next use, in a `.revocation` with `LEASE_RETURNED`. That was exact, but an independent checker's model rejected the new record, as a
consumer's might. Showing the lease as live would have needed no record, but a checkout would have had to name it, and a service's actions on its items would have been rejected for good.

**What remains.** Another lease of that location in the same slot, one of 16,384, waits with the action: `TestKnownIssueHandedOffActionDelaysRevocationInItsSlot`.

**Cost.** A rule of entry version 4, and the exceptions in the fence's row.

**Tests.** `TestUndecidedActionDelaysTheRevocationOfItsOwnLeaseOnly`, `TestLaterPartialRevocationRestoresNoLease` and `TestUnloggedReadIsServedWhileAnotherLeaseOfItsSessionAwaitsLostShard`.
