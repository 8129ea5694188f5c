# The documented upgrade from the first three releases ended at cluster version 4

An independent tester (a model) of upgrades, restarts and rotation followed the steps, which said that no `finalize-upgrade` was needed. The cluster then lacked everything of versions 5 and 6.

**Cause.** The sentence was true of the fourth release, and was never revised.

**Fix.** The steps end with `finalize-upgrade`. Switching without it was rejected: the upgrade from those releases to 3ff4562 or 1093685 may be followed by a rolling one, which must stay reversible until the operator decides.

**Test.** None, since only the manual changed.
