# A provenance page had 28 MB instead of about 1 MiB

**Found by** an independent tester (a model) of the clients.

**Symptom.** The first page for the wreck of a ship with 1,000 items and 30 trades had 32 records and 28 MB.

**Cause.** The size of the page was updated only after each batch of 32 records.

**Fix.** A batch also ends once its effects may exceed the limit. That estimate can count an effect twice, so the exact size still decides whether the page ends.
A page holds whole records, so its last one can exceed the limit.

**Cost.** That provenance has 16 pages instead of 2, with as many records and effects, and took 1.5 s both ways. A walk that ends a page earlier can meet the limit of the cursor's size where it did not before.

**Test.** `TestProvenancePageOfLargeRecordsEndsAtSizeLimit` fails without the fix. On real processes the page now has 1.8 MB, and the node's peak memory was 308 MiB instead of 610.
