# A hung archive directory was never reported

**Found by** an independent tester (a model) of the operator's tools. Syncs in the archive's directory never returned. After 90 s nothing was archived, and neither `status` nor a metric showed it.

**Cause.** A directory's calls have no timeout, and an error was recorded only when an attempt returned.

**Fix.** An attempt that transfers nothing for 30 s counts as failing, in `status` and in both metrics, within 60 s. The call itself cannot be cancelled.

**Cost.** None measured.

**Test.** `TestAttemptWithoutProgressIsReported`, which tests the new timer. The tester's script showed the bug on real processes.
