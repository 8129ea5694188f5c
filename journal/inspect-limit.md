# `inspect account --limit` does not bound wallets and orders (open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** The command shows all of them, although `--limit` is documented to bound each list.

**Cause.** `AccountQuery` has a limit and a cursor only for items.

**Fix.** None was tried.

**Test.** `TestKnownIssueInspectLimitDoesNotBoundWallets`.
