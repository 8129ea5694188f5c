# A full location never freed itself

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** With `--retain 25s`, seven bases filled a file system of 24 MiB. No further base was complete 100 s later.

**Cause.** The retention was applied only after a complete base, which needs space. The `.partial-` file of a killed writer is in no listing, so nothing deleted it, in a node's archive either.

**Fix.** A failed write of an increment or a base also applies the retention, at most every 30 s, in the background. The rule is the same: the newest whole base before the retention stays, with all that follows it, and [never fewer than two](retention-left-one-base.md).
The time is a leader's, since the command's clock may be ahead. Without a leader no base is deleted. Each such pass, and the start of a node for its archive, deletes the `.partial-` files that were not written for an hour.
The same run then takes further bases, and restores.

**What remains.** A location that is too small for the retention stays full. The parts of a base whose command was killed stay until two later bases are complete, or a later one has left the retention, since another command may be writing them.

**Cost.** Listings of the location every 30 s while writes fail.

**Tests.** `TestRetentionFreesALocationThatCannotBeWritten` fails without the fix. `TestOnlyOldTemporaryFilesAreDeleted`.
