# An exchange near the item limit could be offered, but not accepted

It was a known issue, left by the fixes of [the other limits of contracts](contract-step-limits.md).

**How it showed.** An offer of 19,999 items for two stacks committed, and each acceptance got code 415.

**Cause.** The offer moves the goods. The acceptance moves them and each requested stack. The SDK does not know how many items the goods contain.

**Fix.** Before it fills the contract, the offer moves it within the escrow, once for each requested stack. The ledger then counts equally many items in both steps, and rejects the offer with code 415.

| Rejected | Why |
|---|---|
| Count the contents in the SDK | `NewExchangeOffer` does no I/O, so that a game can call it in a tick |
| Fill the contract and then send it, as a courier offer does | The goods count twice, which refuses acceptable exchanges of over 10,000 items |

**Cost.** An offer with both goods and requested stacks has one more operation and one `ITEM_MOVED` effect for each stack. It is a draw on the escrow, as its later steps are.
An oversized offer that an earlier SDK made can still only be cancelled.

**Test.** `TestExchangeIsOfferedOnlyIfItsAcceptanceIsWithinTheItemLimit`.
