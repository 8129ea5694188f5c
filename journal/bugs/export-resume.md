# Resuming an export

**Found by** independent testers (models) of the support tools and of power losses.

**How it showed.** Two overlapping `export --resume` commands wrote every transaction twice. After a power loss, a resume refused a file that ended in zeros, or
succeeded on one with zeros in its middle.

**Cause.** The file was not locked, was synced only at its end, and only its last line was checked.

**Fix.** The export holds a `flock`, and syncs after every 64 MiB. A resume looked for a control character in the last 64 MiB, and truncated before that sector.
That missed other damage, so it now [parses those lines](export-resume-asks-the-cluster.md). A file of a3c38c8 had no such bound, so damage before its last 64 MiB is not found.

**Cost.** A resume reads up to 64 MiB.

**Tests.** `TestSecondExportOfOneFileIsRefused` and `TestResumeAfterPowerLossGivesSameFile`.
