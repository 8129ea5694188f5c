# The group could not read a backup two levels below a setgid directory

**Found by** an independent tester (a model).

**Symptom.** `backup /backups/2027/full` and `backup --follow /backups/live/continuous` created the intermediate directory with mode 2700.

**Cause.** [Only the backup's own directory](continuous-backup-ignored-setgid.md) was opened to the group.

**Fix.** Each ancestor that the command creates gets mode 2750 if it inherits the setgid bit. One that exists keeps its mode, since the operator may have chosen that.

**Cost.** None.

**Test.** `TestCreatedParentsOfABackupAreSharedOnlyBelowASetgidDirectory`.
