# The later of two contract steps gets the code of its own account

**Found by** an independent tester (a model) of the clients.

**How it shows.** The second of two acceptances by a player who could pay once gets code 401. The SDK promised 403 or 406 to the step that loses a race.
The step is rejected, for a true reason, and has no effect.

**Cause.** The actor's shard rejects the step before the escrow's shard has checked the precondition on the contract.

**Failed attempt.** In 5b6dd2a, the coordinator of a transaction with an item precondition on another shard's unleased account rejected it only after all
other shards had voted yes. A vote reserves, so [draws on a shared stack collapsed](shared-stack-collapse.md). That was much worse, and the change is undone.

The API's documentation still had that change's promise, for every transaction, although it was undone.

**Fix.** In cluster version 8, the coordinator does not store such a rejection at once. It starts a *recheck*: a new attempt of the same request, with only the item preconditions on the other shards' unleased accounts, and
with the first rejection and its timestamp in the command. If one fails, that is the result. Otherwise the shard that would commit returns the first rejection, which is stored at its own timestamp, at which it was true.
So the actor's guards need no second evaluation. A recheck is handed off like any transaction, and the deciding shard reserves nothing, so the collapse does not return. It is an ordinary command, and needed no new message, timeout or checkpoint format.

The first version rechecked only the kinds of the SDKs' contract steps, and so did not keep that promise.

**Cost.** Such a rejection takes two more consensus rounds, or four if its accounts are on three shards. It gets code 200 instead while one of its shards is down.

**Tests.** `TestLateContractStepGetsTheCodeOfTheContract` on real nodes, and `rechecks_test.go`. `TestWaitsOnSharedStackWithItemPreconditionDoNotAccumulate` passes unchanged, and the simulator's transactions have such preconditions.
