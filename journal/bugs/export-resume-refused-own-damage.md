# A resumed export was slow on, or refused, its own damage

**Found by** an independent tester (a model) of the export. All three were regressions of [an earlier fix](export-resume-erased-added-text.md).

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| A torn line of 6.5 MB took 266 s. | Each effect was searched in the whole line. | Skip those that are equal at their offset. | 1.3 s |
| `--skip-imports` refused 10 of 37 files with a zeroed page. | A zeroed newline made two lines look like one, which is read without filters. | A single line has zeros only at its end. | 37 resume |
| Up to 18 of 150 files with a random end were refused. | A short last sector did not look binary. | Classify the last 512 bytes. | 150 resume |

A second tester (a model) measured 270 s for such a line after a split had reordered its effects. The search now uses a suffix array, and that case takes 0.7 s.
Without it, the test of 300,000 reversed effects exceeded Go's default timeout of 10 minutes. But 30,000 took 19 s of CPU time, which extrapolates to less than
the 40 minutes of CI, so the test now has 600,000.

**Limits.** Text in a short last sector directly after a binary one is now removed with it.
A torn line with zeros in its middle, from a run with other filters, may be refused.

The tester also found [a refusal that omitted a restore's cut](export-refusal-omitted-the-cut.md), and [a late ninth address](ninth-address.md).

**Tests.** `TestResumeCompletesTornLineWithManyEffects`, `TestResumeSkipsImportAfterZeroedNewline` and `TestResumeRemovesShortSectorAfterBinarySector`.
