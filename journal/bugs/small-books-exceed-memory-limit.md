# Small books were hardly evicted

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** 300,000 books of one order took every node to 3.5 times `--memory-limit`, and 65 idle seconds freed 3% of the resident state.

**Cause.** `Market.Trim` examined 16 books for each entry, whatever was loaded, and an unlogged read never called it. A book that was only read stayed until a later checkpoint ended. A changed book of 2 KB counted as 96 dirty bytes, so it requested no checkpoint.

**Fix.** The work of a trim follows the growth since the last one, and it also runs after reads and between inputs. A clean book can be evicted at any time. A changed one counts with its resident size as
[cold memory](../design/cold-memory.md). With a limit of 256 MiB, the tester's script peaked at 838 MiB before and 297 MiB after, and at 278 MiB with reads. Its state was 82 MiB instead of 642.

**Still unbounded.** The headers, about 260 bytes for each regional book that was ever used, and books with payables or over 8,192 orders.

**Tests.** `TestReadsOfSmallBooksStayWithinTheMemoryLimit` and `TestChangedSmallBooksAreColdAndTrimFollowsTheirGrowth`.
