# One late renewal delayed the expiry of other sessions

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** While one instance renewed after 70% of its timeout of 5 s, a dead session of the same shard lasted 30.5 s.

**Cause.** `observeRenewal` started 5 s of grace for the whole shard at any late renewal, however few sessions were overdue.

**Fix.** A late renewal counts only if its session has been silent since many were overdue. So the stragglers of an outage still extend the grace, each once, and an instance that is always late does not.
The leader chooses the type of each tick, so this needs no new entry version.

**Cost.** A shard with fewer than four sessions has no grace. It cannot tell an outage from one dead and one late instance.

**Test.** `TestLateRenewalDoesNotDelayTheExpiryOfAnotherSession` and `TestLateRenewalsDoNotProlongTheGraceOfAnOutage`.
