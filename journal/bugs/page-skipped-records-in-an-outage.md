# A page of history skipped records during an outage of the archive

**Symptom.** The independent record check paged through an item's provenance while the bucket was down. The first page took 582 ms and had one record. The second was empty and final, and six transactions were missing.
`list_history` uses the same search.

**Cause.** A search that meets a failed archive examines its remaining local records, and then ends at the oldest local page. If the failure had taken over a quarter of the timeout, that examination ended early
with a cursor of its own. The second end overwrote that cursor with the older one. Each way to end early had a test, but no test had both.

**Fix.** `endAfter` never lowers a cursor. It costs nothing.

**Test.** `TestPageSkipsNoLocalRecordIfTheArchiveFailsAfterThePartialDeadline` got 35 of 41 records without the fix.
