# Small differences between the ledger and its documents

An independent tester (a model) of the ledger listed them.

| request | got | now | test |
|---|---|---|---|
| A service's transaction whose frozen actor no operation names | Committed, because the actor's leg counted as a deposit | Code 413 from entry version 4, and a freeze waits for such a transaction | `TestFrozenActorCannotActOnOtherAccounts` |
| A move of an item into itself | Code 100 from the gateway | Code 408 | `TestMoveOfItemIntoItselfIsACycle` |
| A checkout under an incarnation that was never opened | Code 200 at each retry | Unchanged | `TestKnownIssueCheckoutUnderUnopenedSessionHasNoFinalAnswer` |

In the last case the account's shard cannot tell such an incarnation from one whose opening is still on its way, and the location may open it later, so code 301 would not be final.
