# A peer ignored a superseded lineage if it knew the later one

**Found by** an independent tester (a model), as a lead for five replicas. It was reproduced on the registries alone, not with processes.

**How it showed.** An original reboots and has lineage 17. One peer meets it and then the copy, 13. A second peer has met only the copy. The first tells it of 11, 17 and 13, and it still admits 17 in the copy's place.
Only the probe of the copy, which needs the copy to answer, was left to prevent that.

**Cause.** `MergeSupersessions` took a history only if that changed the current lineage. [Passing supersessions on over open connections](peer-accepted-superseded-original.md) did not change that.

**Fix.** Every lineage that a peer names as superseded is recorded, saved and passed on. The rule for the current lineage is the same. A merge that adds nothing raises no version, so the exchange ends.

**Cost.** One more write of the file for each such lineage.

**Test.** `TestSupersededLineageIsRefusedAndPassedOnWhicheverIsCurrent` fails without the fix.
