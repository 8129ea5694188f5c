# A finite export counted its wait for a permit as a failure

**Found by** a review of the code (a model), which also could not rule out a hang at a page that is damaged on all replicas.

**The hang does not occur.** With one page damaged on three replicas, `export` ended with status 1 after 141 s, and wrote no wrong record. Only a record or a later position restarts a finite feed's two minutes.
Its error was "context canceled", which named no cause. It now says that no batch came, and points to the status.

**Cause of the early end.** The two minutes ran from the first failure, also while a node sent empty batches because the feed waited for its turn. After such a wait, the next interruption ended the export.

**Fix.** An attempt counts for at most a minute. A node ends a stalled feed after 30 s, so the rest is waiting. Not counting empty batches at all would never end at a damaged page, before which each attempt sends some.

**Tests.** `TestWaitForItsTurnDoesNotEndAFiniteFeed` and `TestFiniteFeedThatNeverAdvancesEndsDespiteEmptyBatches`, in simulated time.
