# A restore could not use an intact base

**Found by** an independent tester (a model) who tried the bug reports of other backup tools.

**Symptom.** Without the first increment, `restore` recommended two times in turn and refused both. A damaged manifest of a later base, or a file such as `Thumbs.db`, stopped every restore.

**Cause.** The advice was rounded to microseconds, the base's own time needed an increment, and the search for a base ended at the first error.

**Fix.** Advice has nanoseconds, and the base's time needs no increment. Foreign names are ignored. A base with a damaged manifest or part is skipped with a warning. Without `--until`, an earlier chain never stands in for it, since that would lose actions silently: the error recommends the time.

**Cost.** Nothing.

**Tests.** `TestRestoreUsesTheIntactBases`, `TestRestoreDoesNotSilentlyFallBackToAnEarlierChain`.
