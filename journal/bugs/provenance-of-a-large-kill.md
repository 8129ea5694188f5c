# The provenance of a large kill never returned a page

**Found by** an independent tester (a model) of the market. The wreck of a traded hull with 16,000 items got code 203 even with a timeout of 60 s.

**Cause.** A page ends only between transactions, and each ancestor had its own call, which decoded the whole shared record again.

**Fix.** The ancestors that one transaction links in one account are listed in one call, from the union of their postings. That provenance now takes 1.4 s (one run, on a loaded machine).

**Cost.** A new query operation between nodes.

**Tests.** `TestProvenanceOfALargeKillTakesFewCalls` (13,119 calls without the fix, at most 100 with it), `TestListOfSeveralKeysIsTheUnionOfTheirLists`.
