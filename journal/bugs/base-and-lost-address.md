# A follower took no base once its configured nodes were gone

**Found by** an independent tester (a model) of the backup tools, and an independent tester (a model) who tried the bug reports of other backup tools.

**Symptom.** Increments went on, but every base failed with "connection refused".

**Cause.** A base connected only to the addresses in the credentials file.

**Fix.** It starts from all addresses that the follower has learned.

**Cost.** Nothing.

**Tests.** `TestFollowerTakesBasesWithoutItsConfiguredNode`.
