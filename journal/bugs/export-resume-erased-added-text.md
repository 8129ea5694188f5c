# A resumed export erased text that had been added to the file

**Found by** an independent tester (a model) of the export. It was a regression of [the previous fix](export-resume-asks-the-cluster.md).

**How it showed.** `export --resume` erased a whole export whose lines had an added field, including 3 of 6 records that a restored cluster no longer had.
It also erased appended JSON log lines, a note on the last line, a note in Latin-1, and notes between records.

**Cause.** Once the cluster had confirmed one position, everything from the first line that did not parse counted as damage, unless a pattern recognized it as a note.

**Fix.** The default is now to refuse. The bytes to remove are compared with what the export writes at the same offsets, in sectors of 512 bytes. Each sector must be one of:

- Those bytes or zeros, as after a torn or lost write.
- Replaced as a whole, within the length of the export, and either binary or followed by a record at its expected offset. Inserted text shifts the later records, and appended text has none.

A single torn line is compared with the record that it names, so it may come from a run with other filters.

**Failed attempt.** An exact comparison refused 11 of 60 torn files, and all 60 with a zeroed block, after a split from 3 to 6 shards, which changes the order of a record's effects.
The comparison now accepts any order, and refused none. Two thirds of the files were written by 6646bba and a3c38c8.

**Cost.** The feed is read twice for the removed bytes, at most about 64 MiB. Some real damage is refused and needs a new export, such as 0xFF or stale text at the end of the file:
15 of the tester's 100 randomly damaged files, none of them damaged with zeros. The code is longer, not shorter.

**Limits.** Text that overwrites whole sectors and shifts nothing looks like a stale block. So does binary data that is appended exactly at a sector boundary, if the history has as many further bytes.

**Tests.** `TestResumeRefusesAddedText` and `TestResumeAcceptsEffectsInOtherOrder`.
