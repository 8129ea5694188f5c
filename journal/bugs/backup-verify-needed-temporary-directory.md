# `backup verify` and `restore` needed the system's temporary directory

**Found by** an independent tester (a model), in the fix of [backup-hid-its-archived-indexes.md](backup-hid-its-archived-indexes.md).

**Symptom.** With an unusable `TMPDIR`, as in a read-only container, `backup verify --work-dir` failed for an intact backup, and `restore` could not tell whether it needs the archive.

**Cause.** Opening a store writes to its directory, so a backup's rows were opened through links in a temporary directory. Earlier releases did so only with `--archive`, or for format version 1.

**Fix.** The store's metadata is copied to memory, and its tables are read in place. Passing `--work-dir` down would not have helped `backup` and `restore`, which have none.

**Cost.** Memory for a store's manifest.

**Test.** `TestCommandsNeedNoTemporaryDirectory`.
