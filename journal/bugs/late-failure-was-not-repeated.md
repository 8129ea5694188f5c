# A read that failed after 30 s was not repeated

**Found by** an independent tester (a model) of the operator's tools. One connection reset, 33 s into the slow download of a base's part, ended a restore.

**Cause.** The 30 s of repetitions counted from the start of the first attempt.

**Fix.** They count from its failure, also for the cut of a backup and for a seal.

**Cost.** A command whose attempts all hang gives up later, by the duration of the first.

**Test.** `TestAttemptThatFailsLateIsRepeatedForTheWholeTimeout`.
