# A restore hung on a damaged object of deferred history

**Found by** an independent tester (a model).

**Symptom.** An increment repeated a request whose record was in a deferred file with one flipped bit. `restore` printed nothing and never ended, although an earlier base was intact.

**Cause.** A damaged source had become `ErrSourceUnavailable`, which the history repeats without a bound. That suits a node, but the replay runs the same code.

**Fix.** Such an error cancels the replay, which starts again and downloads all history. The download already tells damage from an outage, and takes another copy or an earlier base.
Skipping the base at once was rejected: it would take an outage for damage.

**Cost.** That restore takes as long as one with `--download-history 0`, and leaves the hold of its first attempt.

**Test.** `TestReplayTakesAnEarlierBaseIfItReadsADamagedDeferredFile`.
