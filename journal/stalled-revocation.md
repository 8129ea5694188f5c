# One undecided action blocked all players of a replaced session

Independent testers (models) of the ledger and of the clients' records found it. One player paid an account on a lost shard, and the instance restarted. Its other players on the healthy shard could be neither read nor checked out.

**Cause.** A shard revokes a session's leases in one step, after every vote under the session is decided, and refuses all its accounts meanwhile.

**Fix.** The step must wait, because the undecided action may commit with a later timestamp. But while the shard's oldest reservation is 500 ms old, a draining lease on which no reservation relies
is released at the account's next use, in a `.revocation` with `LEASE_RETURNED`. A read that is not logged causes that through a barrier.

Showing the lease as live would have needed no record, but a checkout would have had to name it, and a service's actions on its items would have been rejected for good.

**Cost.** A `.revocation` can now have that effect, whose meaning is unchanged.

**Tests.** `TestUndecidedActionDelaysTheRevocationOfItsOwnLeaseOnly` and `TestUnloggedReadIsServedWhileAnotherLeaseOfItsSessionAwaitsLostShard`.
