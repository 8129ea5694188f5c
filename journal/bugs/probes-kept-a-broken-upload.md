# Probes kept an unreadable snapshot's upload alive

**Found by** an independent tester (a model) of [the fix for slow links](snapshot-on-a-slow-link.md), which caused it. No release had it.

**Symptom.** After a file of the leader's export was truncated, the rebuild had not finished after 780 s. It took 10 s before.

**Cause.** The upload timed out only when no request succeeded, and the probes for one byte still did.

**Fix.** After a failed read, the source answers no request for that export, so the upload times out and starts again.

**Cost.** One temporary read error now restarts the transfer, where the chunk was requested again.

**Test.** `TestExportWithAnUnreadableChunkIsReplaced`.
