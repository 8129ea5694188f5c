# Two followers forked one location

**Found by** an independent reviewer (a model) of the design.

**Symptom.** A paused follower logged a gap that the other had filled, and started a second chain. The restore took that one, and had 0 of 15 later actions.

**Cause.** The follower judged the gap from its own memory, and nothing told the other about the new chain.

**Fix.** The follower reads the store again before it declares a gap. It then creates the old chain's next name, as an empty increment, before it starts a chain, so every other command gets a conflict and reads the store too. For locations of format version 1, which may be forked already, `restore` compares the chains by their last cut.

**Cost.** Format version 2 of increments.

**Tests.** `TestPausedFollowerDoesNotForkTheLocation`, `TestEndedChainCannotBeContinued`, `TestRestoreTakesTheLaterChainOfAForkedLocation`.
