# A replica kept archived segments for 45 s (refuted)

**Suspected by** an independent tester (a model) of the archive, whose script twice waited 45 s in vain for every replica to delete its first segments.

**Why it is no bug.** A replica deletes a segment only after a checkpoint of its own covers it. The script's backups force one on the leader alone. A follower's is due 15 to 45 s after its last, may wait
another 15 s for its turn, and the archiver polls once a second. So the script's timeout was below the bound.

**Measured** with the script's steps, in 20 rounds on two clusters of three nodes: every replica deleted its segments in every round, the leader within 1 s and the last follower after up to 39.7 s.
