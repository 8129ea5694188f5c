# A resumed export refused damage in its last synced page

**Found by** an independent tester (a model) of the export, who imitated a power loss by editing the file.

**How it showed.** With 64 MiB unsynced, a garbled page of 4 KiB around the last synced byte could make `export --resume` refuse the file.

**Cause.** The checked end started at a multiple of 512 bytes, so that page could start before it.

**Fix.** It starts at a multiple of 4 KiB. Damage in the line before it is still refused, and the message now names the 64 MiB.

**Cost.** Up to 3.5 KiB more are checked.

**Tests.** `TestResumeRemovesGarbledPageOfLastSyncedByte` and `TestRefusalOfDamageBeforeUnsyncedBytesNamesLimit`.
