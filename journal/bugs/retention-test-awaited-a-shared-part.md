# The retention test waited for a part that could stay in use

**Found by** a full run of the checks, in which `TestBucket/retention` timed out after 180 s and 69 bases.

**Cause.** The test waited for the deletion of the first base's part with the lowest digest, which is a random one of seven. Later bases share five of them, and three still after 30 s.
A file that no compaction rewrites keeps its part for good, and rightly so. That the awaited part was still listed is inferred, since the failed run's manifests were not kept.

**Fix.** The test now checks all parts of the first base: each must be deleted or listed by the newest base. It waits for two deletions in turn, so the second is of a part that was shared. It passed 21 of 21 runs beside other load.
It no longer sees the deletion of the three longest-lived parts. Nobody else has reviewed the replacement yet.
