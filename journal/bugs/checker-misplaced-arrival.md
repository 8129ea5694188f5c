# The checker refused a valid rejection

**Symptom.** One run of the rolling upgrade from 1093685, on a busy machine, had one violation: `no guard fails with CODE_CONTAINER_NOT_EMPTY`. Its record was lost. Sixteen more runs, and twelve of the contended traffic, passed.

**A cause, found by reading.** The random callers' views are stale, so one transaction can send an item from an account that has lost it to the account that now has it, and then burn the container that really holds it.
The destination's shard does not know what will arrive, and uses a placeholder. It finds the container full, which is a true reason to reject. The checker moved the real item in its model instead, and so found the container empty.

**Fix.** For a rejected call, an arrival whose item the destination already has gets a placeholder in the checker too. Commits are checked as before.
`TestRejectedArrivalOfAnItemThatTheDestinationOwnsIsNoViolation` fails with the same message without that. It is not proven that the lost run had this cause.

A first version of the test burned the moved item itself. The gateway refuses that as an invalid argument, so it cannot have been the case.

**An independent check.** A reviewer (a model) gave a rejection every 4xx code in four scenarios, with and without this rule. The rule adds only `CODE_CONTAINER_NOT_EMPTY` where the container is in fact full, so the checker is as strict as before, and the rule stays.
The test above reproduces the message on real processes. Random traffic has not: 36 further runs without the rule were stopped after 110 s, before any had a result.
