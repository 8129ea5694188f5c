# Pages of the history skipped the records of an index that awaited its check

**Found by** an independent tester (a model), with a checker of its own, in upgrades from 57a4dd7e with a redundant archive.

**Symptom.** The pages of `list_history` had 127 of 1,105 records, without an error, if the first was read before the oldest local index had passed its check.

**Cause.** A page that cannot search an old index ends early, and its `next` must lie after all records of that index. That boundary allowed for a local run with a known gap. [The later rule](gap-forgotten-at-each-open.md) that also refuses an unchecked run did not change it.

**Fix.** The boundary comes from the same field as the refusal. No other code used the narrower one for that.

**Test.** `TestPagesEndBeforeALocalRunThatAwaitsItsCheck` had 18 of 55 records without the fix. The tester's script now gets all 1,105.
