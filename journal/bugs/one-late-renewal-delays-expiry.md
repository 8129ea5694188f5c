# One late renewal delays the expiry of other sessions (open)

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** While one instance renewed after 70% of its timeout of 5 s, a dead session of the same shard lasted 30.5 s.

**Cause.** `observeRenewal` starts 5 s of grace for the whole shard at any late renewal, however few sessions are overdue.

**Fix.** None tried yet. Proposed: count a late renewal only if many sessions were overdue shortly before.

**Test.** `TestKnownIssueOneLateRenewalDelaysTheExpiryOfAnotherSession`: 30,300 ms of logged time. Its control renews every second.
