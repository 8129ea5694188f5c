# A paused backup could stop a shard that was short of memory

**Found by** an independent tester (a model), by reading. A test in simulated time confirmed it. It was not run on real processes.

**Symptom.** A leader at its memory limit holds back players' actions until its checkpoint ends. If that was a backup's, they waited for the command's next step, up to 20 s.

**Cause.** The leaders of a node write a backup's checkpoints in turn, when the command asks for each.

**Fix.** A leader that defers calls for its memory starts to write at once, as it did after 20 s. The content was fixed at the cut, so the backup is the same.

**Test.** `TestPausedBackupDoesNotProlongFullPressure`.
