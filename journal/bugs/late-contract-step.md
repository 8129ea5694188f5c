# The later of two contract steps gets the code of its own account

**Found by** an independent tester (a model) of the clients.

**How it shows.** The second of two acceptances by a player who could pay once gets code 401. The SDK promised 403 or 406 to the step that loses a race.
The step is rejected, for a true reason, and has no effect.

**Cause.** The actor's shard rejects the step before the escrow's shard has checked the precondition on the contract.

**Failed attempt.** In 5b6dd2a, the coordinator of a transaction with an item precondition on another shard's unleased account rejected it only after all
other shards had voted yes. A vote reserves, so [draws on a shared stack collapsed](shared-stack-collapse.md). That was much worse, and the change is undone.

**Fix.** In cluster version 8, the coordinator of a contract's step does not store such a rejection at once. It starts a *recheck*: a new attempt of the same request, with only the precondition on the contract, and
with the first rejection and its timestamp in the command. The contract's shard waits for reservations as usual, but never votes yes, so it reserves nothing and no wait leads to another. If the precondition fails, that is the result.
Otherwise the first rejection is stored at its own timestamp, at which it was true, so the actor's guards need no second evaluation. The recheck is an ordinary command, so it needed no new message, timeout or checkpoint format.

It applies only to the kinds of the SDKs' contract steps. Crafts with a precondition on a shared stack are still rejected in one round.

**Cost.** A step that fails a guard of its own takes two more consensus rounds, or four if its accounts are on three shards. It gets code 200 instead of that rejection while one of its shards is down.

**Tests.** `TestLateContractStepGetsTheCodeOfTheContract` on real nodes, `TestLaterContractStepIsRejectedForTheContract` and the three `TestRecheck` tests.
