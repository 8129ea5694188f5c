# A full disk with the longest log

**Found by** an independent tester (a model) of replication.

**How it showed.** After a power loss, two healthy replicas elected no leader until space was freed on the third.

**Cause.** They took its longer log as their floor, and voted for no shorter one. A replica with a full disk never campaigned.

**Fix.** A replica below its floor says so in its membership query. One with a full disk then campaigns, and resigns as soon as another voter has its log. That writes a vote and one empty entry
into the 128 MiB reserve. Without such a query it still never campaigns, so it does not delay ordinary elections.

**Cost.** That recovery waits up to 1 s for the query, and takes a second election.

**Test.** `TestFullDiskWithTheLongestLogDoesNotBlockTheRecoveryOfTheOthers`.
