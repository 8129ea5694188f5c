# A ticket with a hashed item list undid another ticket's correction

**Found by** an independent tester (a model), in the first version of [the redesign](../design/correction-rules.md).

**How it showed.** After an unrelated ticket with 65 values of `--item`, a further plan of a completed ticket minted its faulty money again and burned the restored ship.

**Cause.** The hashed ticket counted as having every mint, money included. The completed ticket's craft then looked shared and was deferred, and a plan is the whole correction minus what was applied.

**Fix.** A hashed list stands only for items. That alone would still have claimed the clean ship, so the ticket that was applied first also ignores the other's claims from before the other's registration.
The other has compared its exact selection with that history, and is refused if they share anything. At most one of two tickets has this priority. Storing the whole list would not have helped the tickets that exist.

**Cost.** None in speed. If an earlier release has accepted two tickets that share units, the second still gives back what both have taken, which is the only undoing that another ticket can cause.

**Test.** `checkItemListUndoesNoCorrection` in `TestCorrections`, and the profile `item-list` of `TestCorrectionOfRandomHistories`, fail without the fix.
