# A search by time read the archive page by page

**Found by** an independent tester (a model) of the history. With 60 ms for each GET, a feed that started in deleted segments never returned a record. With the archive down, a page
of local history failed.

**Cause.** The binary search read one page of 2 KiB for each step, twice for each call, and kept nothing when the call timed out after 2 s. Its steps from the end also overshot into deleted segments.

**Fix.** The search first covers only the local pages, and enters the archive only if its result is there or is the first local page. There it reads 128 KiB for each step, and keeps the timestamps
that it has seen in a cache of 64 KiB for each log. The second search of a call, a retry and the next call of a feed continue from them. A scan reads the archive 1 MiB at a time.
Storing timestamps in the receipts was not built: the receipts of deleted segments would lack them.

In the tester's case, the export of one transaction now takes 3 GETs, where one call took 36.

**Cost.** A step transfers 128 KiB instead of 2 KiB.

**Tests.** `TestSearchOfTheArchiveTakesFewReadsAndIsRemembered` and `TestSearchOfLocalPagesDoesNotNeedTheArchive` fail on a3c38c8.
