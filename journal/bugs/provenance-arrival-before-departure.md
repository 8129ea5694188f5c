# A provenance listed an arrival before its departure

**Found by** an independent tester (a model) of [the fix of the effects' order](provenance-effect-order.md), which caused it.

**Symptom.** One transaction split a stack within account 5 and moved the new stack to account 2. Its record had `ITEM_RECEIVED` before `ITEM_SPLIT_CREATED` and `ITEM_SENT`.

**Cause.** `rankEffect` blocked every arrival whose departure had not been listed, even if the record had no matching one. Both accounts were then blocked, and the lower came first.

**Fix.** An arrival is blocked only while its departure is among the remaining effects.

**Cost.** One more pass over a record's effects.

**Test.** `TestProvenanceOfAStackThatIsSplitOffAndMovedInOneTransaction`.
