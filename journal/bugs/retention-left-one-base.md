# A failed write deleted the last intact base

**Found by** an independent tester (a model) of the backup tools, in a check of [the fix for a full location](retention-at-a-full-location.md), which caused it.

**How it showed.** The newest base was older than `--retain` and had one flipped bit. The bucket refused writes for 2 s. Every other base was deleted, and no time could be restored.

**Cause.** The retention used to be applied only as of a new base, which left that base and an earlier one. Applied as of the present, it left one, of which it checked only the names and sizes.

**Fix.** The retention always keeps the two newest bases that have all their objects. The same run then restores from the earlier base.
Reading the whole base before each deletion was not built: it would still leave a single base, which may be damaged later.

**Cost.** A full location frees one base less. It needs space for three, as it does whenever a base is taken.

**Tests.** `TestRetentionKeepsTwoWholeBases` fails without the fix. `TestRetentionFreesALocationThatCannotBeWritten` expected the single base; it now starts with three or more and expects exactly two.
