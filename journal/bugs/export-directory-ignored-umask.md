# The directory of an export ignored the umask

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** A directory of tables had mode 0700, so a loader under another user could not read it, although its files followed the umask.

**Cause.** It was created by `os.MkdirTemp`, and then renamed.

**Fix.** `os.Mkdir` with a random name.

**Test.** `TestDirectoryModeFollowsTheUmask`.
