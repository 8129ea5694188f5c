# Small books are hardly evicted (open)

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** 300,000 books of one order took every node to 3.5 times `--memory-limit`, and 65 idle seconds freed 3% of the resident state.

**Cause.** `Market.Trim` examines 16 books for each entry, whatever was loaded, and an unlogged read never calls it. A book that was only read stays until a later checkpoint ends. A changed book of 2 KB counts as 96 dirty bytes, so it requests no checkpoint.

**Fix.** None tried yet. Proposed: a trim budget that follows the loads, a trim after reads, eviction of clean books at any time, and the resident size of a changed book as its pinned size.

**Test.** `TestKnownIssueSmallBooksStayResidentBeyondTheMemoryLimit`: after reads of 4,000 books and 10 s of ticks, 8.7 MiB are resident under a limit of 1 MiB. It does not cover changed books.
