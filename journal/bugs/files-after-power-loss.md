# Files that a command reported as written

**Found by** an independent tester (a model) of power losses, on ext4 and XFS.

**How it showed.** A power loss just after `init`, `restore`, `credential create` or the first start of `dev` left a credentials file, the join token or
`layout.json` empty or missing. In one run that was the only operator's credential.

**Cause.** Each had its own code. One renamed without syncing the directory, one used `os.WriteFile`, and one renamed a file that it had not synced.

**Fix.** All use `internal/base/durable`. `export --output` syncs its directory too.

**Cost.** One or two more syncs for each file.

**Tests.** `TestFilesOfInitAreDurable`, `TestOutputFilesAreDurable` and `TestLayoutOfDevIsDurable` trace the command's system calls, and require a sync after each
write and each new directory entry. All three fail on a3c38c8.
