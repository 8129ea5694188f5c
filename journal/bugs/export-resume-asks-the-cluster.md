# A resumed export judged a file by its appearance

**Found by** an independent tester (a model) of the clients.

**How it showed.** `export --resume` succeeded in three wrong ways:

- It continued a file of another cluster, and omitted this cluster's earlier transactions.
- It erased a rotated JSON log, and a JSON document, whose first key was `timestamp`.
- It kept a block of 0xFF or of stale text, in place of 15 of 60 records.

**Cause.** It recognized an export by a prefix of 13 bytes, and damage by control characters. Four earlier fixes had each added such a pattern.

**Fix.** A line is intact if it and all lines before it in the last 64 MiB parse as records. The file is changed only after the cluster has confirmed it:

- The feed must accept the position of the last intact line, and have that transaction. The same holds for the last record that would be removed.
- A file without an intact line is compared with a new export at equal offsets. The position of one line, or every byte other than zero, must agree.
  The header of an archive shifts all offsets. A partial first line is also accepted by its own position.

Records that repeat or are out of order are refused. These checks still erased added text, so [a later fix](export-resume-erased-added-text.md) replaced those of the removed bytes.

**Options not taken.** The feed could look up every position, but a program may compute positions that no transaction has ([a later fix](position-of-unrelated-cluster.md) allows for those). Comparing every line with the feed [came later](export-resume-kept-a-wrong-record.md).

**Cost.** Two more short feed requests. Resuming a file of 80 MiB took 2.8 and 3.0 s instead of 0.2 s, on a machine with a load average of 100.
A file whose last 64 MiB have records that overlapping runs of a release doubled is refused.

**Tests.** `TestResumeRefusesFileThatClusterDoesNotConfirm`, `TestResumeRemovesBlockWithoutControlCharacters` and `TestResumeDoesNotTruncateFileWhosePositionIsRefused`.
On real processes, whole, partial and zeroed files of 6646bba and a3c38c8 resumed on nodes of those releases and after an upgrade, and so did files from before two successive restores.
