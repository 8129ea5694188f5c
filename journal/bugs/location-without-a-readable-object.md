# A location without a readable object looks like an outage for ever

**Found by** a developer (a model), as a limit of [the detection of unreadable objects](listed-but-unreadable-object.md).

**Symptom.** The store lists its objects, fails each read of them, and accepts new ones. A running command only warns, and took no new base in 130 s. A starting command exits with the read error.

**Cause.** An object counts as unreadable only while another can be read, and the command stores none until it has read its state.

**Failed attempt.** While all reads failed, a running command stored one increment every 30 s from its state in memory, to have an object to read. With real processes and a mock bucket, a new base was complete after 76 s.
It was undone, because it [could continue an ended chain](control-increment-continued-ended-chain.md).

**Considered, not built.** A separate test object would end the chain whenever the old objects are unavailable for 30 s.

**Tests.** `TestKnownIssueBackupWithoutAReadableObjectReportsAnOutage` shows it. `TestStartingFollowerRefusesAnUnreadableLocation` covers the start.
A fix must also pass `TestReadOutageCausesNoGapAndNoBase` and `TestNoIncrementIsStoredAtAnotherUnreadableLocation`.

**Later.** [The catalog](../design/backup-catalog.md) removed what this entry left open.
