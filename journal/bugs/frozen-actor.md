# Small differences between the ledger and its documents

An independent tester (a model) of the ledger listed them.

| request | got | now | test |
|---|---|---|---|
| A service's transaction whose frozen actor no operation names | Committed, because the actor's leg counted as a deposit | Unchanged | `TestLimitFrozenActorNamesTransactionOfOtherAccounts` |
| A move of an item into itself | Code 100 from the gateway | Code 408 | `TestMoveOfItemIntoItselfIsACycle` |
| A checkout under an incarnation that was never opened | Code 200 at each retry | [Code 106](unopened-session.md) | `TestCheckoutUnderUnopenedSessionIsRefused` |

26d9344 rejected the first with code 413, and was undone. Such a transaction changes nothing of the frozen account, and an independent checker that was written from the documents reported 92 rejections
without a cause in 90 s, so programs may rely on it. `action.proto` now states the rule.

No narrower rule helps. The rejection would contain nothing: a service may name any actor, and the same transaction must commit under the frozen one once it deposits a unit there. An instance cannot do this at all, since it
names the actor's lease, which a freeze refuses. The rejection would be stored, so a service that sends other players' payouts under one actor would lose those request IDs for good.

**No promise is broken.** A freeze promises that the *account* refuses everything but deposits, reads, returns and operators' actions. In a service's transaction, the actor is only the namespace of the request ID, and grants no right.
Each account that it takes from, changes or sets a precondition on is checked, so nothing leaves the frozen one. Hanging the rejection on a new cluster version was considered again: it would break programs that follow
`action.proto`, and contain nothing more.
