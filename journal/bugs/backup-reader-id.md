# Two continuous backups with the same path released each other's log

**Found by** an independent tester (a model) of the backup tools, and an independent reviewer (a model) of the design.

**Symptom.** One of two independent commands was killed, and had a gap after about a minute.

**Cause.** The ID under which the nodes keep their logs was a hash of the location's text.

**Fix.** It is random, and each increment passes it on.

**Cost.** One field of each increment.

**Tests.** `TestEachLocationHasItsOwnReaderID`.
