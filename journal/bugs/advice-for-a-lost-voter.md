# No advice when a live node has lost its voter

**Found by** independent testers (models) of the operator's tools and of replication.

**How it showed.** After a power loss with one damaged log, every shard showed `1 (lost), 2 (suspect), 3 (suspect)`, and `status` did not name `confirm-disk`, which repairs it.

**Cause.** The warning counted an awaited voter only if its node did not answer.

**Fix.** It also counts a voter that its node no longer has, with a warning that does not ask to start that node. The shard cannot resume by itself: one disk is lost, and
another could be old ([reboot-during-an-outage.md](reboot-during-an-outage.md)).

**Cost.** None.

**Test.** `TestStatusAsksForADiskConfirmationIfALiveNodeHasLostItsVoter`.
