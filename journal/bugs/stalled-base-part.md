# A restore did not skip a base whose part stalled

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** Each read of one part of the newest base stalled at offset 4 MiB. `restore` failed after 76 s, although an earlier base was intact.

**Cause.** With its resumption, one attempt took 38 s. The retries ended after two, and [an unreadable object](listed-but-unreadable-object.md) takes three failures.

**Fix.** A read that fails while other objects can be read gets at least three attempts.

**Cost.** Up to two more attempts before an error.

**Test.** `TestObjectWhoseReadsStallIsUnreadable` fails without the fix.
