# The later of two contract steps got the code of its own account

**Found by** an independent tester (a model) of the clients.

**How it showed.** The second of two acceptances by a player who could pay once got code 401. The SDK promises 403 or 406 to the step that loses a race.

**Cause.** The actor's shard rejected the step before the escrow's shard had checked the precondition on the contract.

**Fix.** From entry version 4, if a transaction has an item precondition on another shard's account whose lease it does not name, the coordinator rejects it only after all
other shards have voted yes. That uses the path of a coordinator that must wait for a reservation, and needs no new message or state. After a decline such a transaction
no longer leaves the decision to the other shard, which would send no vote.

An earlier note refused this fix because no step could then be rejected while the escrow's shard is down. That was already so: a silent shard gets a transaction code 200 before any guard.

**Cost.** Such a rejection takes the rounds of an ordered transaction instead of one, and holds the actor's queue meanwhile. After a decline, such a transaction reserves on the contended account.
Neither is measured. Trades name both leases, and are unaffected.

**Tests.** `TestItemPreconditionOnAnotherShardPrecedesRejectionOfActor`, `TestItemPreconditionPrecedesRejectionOfActorAfterDecline` and `TestLateContractStepGetsTheCodeOfTheContract`.
