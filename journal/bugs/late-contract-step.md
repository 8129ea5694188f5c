# The later of two contract steps gets the code of its own account (open)

**Found by** an independent tester (a model) of the clients.

**How it shows.** The second of two acceptances by a player who could pay once gets code 401. The SDK promised 403 or 406 to the step that loses a race.
The step is rejected, for a true reason, and has no effect.

**Cause.** The actor's shard rejects the step before the escrow's shard has checked the precondition on the contract.

**Failed attempt.** In 5b6dd2a, the coordinator of a transaction with an item precondition on another shard's unleased account rejected it only after all
other shards had voted yes. A vote reserves, so [draws on a shared stack collapsed](shared-stack-collapse.md). That was much worse, and the change is undone.

**Not built.** A check on the escrow's shard that waits for reservations and makes none. It needs a new message, and a new attempt whenever the actor's guard has
changed meanwhile. Each such rejection would still take three rounds instead of one.

**Test.** `TestKnownIssueLateContractStepGetsTheCodeOfItsOwnAccount`.
