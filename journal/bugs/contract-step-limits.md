# Contracts that could start but never complete

**Found by** an independent tester (a model) of the clients.

**How it showed.** A job with 998 tools and two outputs started, and its delivery always got code 101. A courier offer of goods that were 7 deep committed, and each acceptance got code 410. The second
of two acceptances by a player who could pay once got code 401, not 403 or 406.

**Cause.** An offer did not check the size of its later steps. The acceptance filled the package while that was inside the contract. The actor's shard checks its guards first.

**Fix.** Each offer checks its largest step, and the acceptance first takes the package out.

The third stays open, after [a failed attempt](late-contract-step.md).

**Cost.** One more operation in a courier's acceptance, [unless that exceeds the limit](courier-contract-of-earlier-release.md).

**Tests.** `TestOfferIsRefusedIfALaterStepWouldBeTooLarge` and `TestGameMechanics/courier_carries_deep_goods`.
