# A provenance was complete without its import

**Found by** an independent tester (a model), with a checker of its own.

**Symptom.** Of 60 provenances that ran during an outage of the archive of 3 s, 8 to 28 succeeded and lacked the item's import. A test showed the same without a fault, on a merged shard whose page ran out of time.

**Cause.** Imports are not in the index of items, and a shard added one only to the last page of a listing. A page that ends early continues at the boundary of the archive or of a predecessor, which may be older than the import. The next page then excluded it as too new.

**Fix.** The import belongs to the page whose range has it, by the rule that the listing of several items already had. Both now share it. A page that ends at its limit still needs no search for the import, so `get_item` costs no more.

**Test.** `TestPagesThatEndEarlyHaveTheImportOnce`. The tester's script passed twice, with 60 of 60.
