# A timeout of its first write ended a continuous backup

**Found by** an independent tester (a model) of the operator's tools, twice, while an S3 server was starting. A store that stalled its writes for 8 s reproduced it.

**Cause.** Every failed write to an empty location counted as a wrong location.

**Fix.** Only a refusal does: a bucket's status for a wrong name, region, credential or method, and a directory that is forbidden, read-only or without hard links. Any other failure is logged and repeated.
The same run then completes its base. A location that cannot be listed at the start is still reported at once.

**Cost.** A first write that fails for good in another way gives warnings instead of an exit.

**Test.** `TestFirstWriteIsRepeatedUnlessItIsRefused` fails without the fix.
