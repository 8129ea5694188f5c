# A location without a readable object looked like an outage for ever

**Found by** a developer (a model), as a limit of [the detection of unreadable objects](listed-but-unreadable-object.md).

**Symptom.** The store listed its objects, failed each read of them, and accepted new ones. The command only warned.

**Cause.** An object counts as unreadable only while another can be read, and the command stored none until it had read its state.

**Fix.** While reads fail as in an outage, a running command stores one increment every 30 s from its state in memory. If that can be read, the others become unreadable, and a base follows.
After a real outage it is an ordinary part of the chain, so there is no gap. The listing must have a manifest that the command has seen, or no manifest and the command's last increment.
With real processes and a mock bucket, a new base was complete after 76 s, and before the fix not within 130 s. An outage of all reads for 75 s caused no gap and no base. Both restores had every mint (one run each).

A separate test object was not built: it would end the chain whenever the old objects are unavailable for 30 s.

**Cost.** The nodes release the entries of that increment, although it may not have been read back. If the listing lacks the last increment, the chain ends even if the nodes still have its entries.

**Still open.** If the listing has an increment after the command's last, from another command or from a write that reported a failure, the command only warns.
It cannot continue an increment whose content it lacks, and ending the chain would turn an outage into a gap (`TestKnownIssueUnreadableLocationWithAnUnknownIncrementReportsAnOutage`).

**Tests.** `TestBaseIsDueAfterEveryObjectBecomesUnreadable` fails without the fix. It replaces a test that expected a single read to tell a loss from an outage, which no read can.
`TestReadOutageCausesNoGapAndNoBase` and `TestNoControlIncrementIsStoredAtAnotherLocation` cover an outage and another cluster's location.
