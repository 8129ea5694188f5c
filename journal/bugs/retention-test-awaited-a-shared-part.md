# The retention test waited for a part that could stay in use

**Found by** a full run of the checks, in which `TestBucket/retention` and `TestRetentionDeletesOnlyOldObjects` timed out after 180 s.

**Cause.** The test waited for the deletion of the first base's part with the lowest digest, which is one of seven. One of those, of 2,951 bytes, never changes, so every later base lists it, and rightly keeps it.
In two runs each of 98d9846c and of the present code, it alone remained from 40 s to 160 s. Its digest had probably been a high one until this work changed the file's content; I did not identify the file.

**Fix.** The test now waits until all parts of the first base but one are deleted, and checks at each step that the newest base lists those that remain. That is stricter than one random part.
My first replacement stopped after two deletions, which missed the two parts that are shared longest. Nobody else has reviewed the replacement yet.
