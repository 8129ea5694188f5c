# The group of a setgid directory could not read a continuous backup

**Found by** an independent tester (a model).

**Symptom.** Below the documented setgid directory, the location had mode 2700, so the nodes of a restore could not fetch their old history. Each start also undid an operator's `chmod`.

**Cause.** Only `meridian backup` without `--follow` opened its output to the group.

**Fix.** In a setgid location the command creates its four directories with mode 2750, and corrects those of an earlier release. It closes a location to other users only while that has no increments.

**Cost.** None.

**Test.** `TestContinuousBackupInSetgidDirectoryIsReadableByItsGroup`.
