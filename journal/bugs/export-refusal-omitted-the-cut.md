# A refused export did not name the cut of a restore

**Found by** an independent tester (a model) of the export.

**How it showed.** After a restore, `export --resume` refused a file whose damaged end had records beyond the cut, with a message about `--since` and `--skip-imports`.

**Cause.** Only the position of the last intact line was sent to the cluster.

**Fix.** After it has decided to refuse, the export also sends the last position of the damaged end, and reports the cluster's reason. The file is still refused and unchanged:
its end may be the only trace of transactions that the cluster has lost.

**Cost.** Up to two short feed requests before a refusal.

**Limits.** A line that is torn within its position gets the general message. The position has no `restore_id`, so a refused file that ends with one of
the restored cluster's few marked records also gets the message about the cut.

**Test.** `TestRefusalOfDamagedEndAfterCutNamesCut`. It replaces a known-issue test that expected the torn line to be dropped.
