# One credential's session calls refused the repeated calls of all others

**Found by** an independent tester (a model) of the gateway, who read the code.

**How it showed.** In a unit test, one credential held its 4,096 session slots of a shard. A location of another credential then got one renewal, and code 201 for a second beside it,
although `docs/limits.md` allows repeats in the first half of a credential's share.

**Cause.** For a repeated call, `SessionSlots.AdmitCall` halved the limit on the total, which includes the calls of other credentials.

**Fix.** It halves the credential's share, which is half of the slots that the others leave. First calls, and the repeats of a sole credential, have the limits that they had.

**Test.** `TestRepeatedSessionCallsAreLimitedByTheirOwnCredentialsShare`.
