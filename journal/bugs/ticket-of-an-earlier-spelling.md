# An earlier release's ticket paid again in its folded spelling

**Found by** a review (a model) of the [case folding of tickets](ticket-letter-case.md).

**How it showed.** a3c38c8 paid `Verstoß-1` or `İADE-1`. After the upgrade, `VERSTOSS-1` or `iade-1` paid again, also to another account.

**Cause.** The old request IDs were derived from the typed spelling, and folding has no inverse. A ticket with n such letters has 2^n spellings or more, so lookups cannot cover them.

**Fix.** The history has the spellings. `compensate` and `confiscate` search the account's transactions of their kind, unless the ticket has only one spelling in upper case.
The one scan for old tickets also reads the registrations, and binds each folded ID to the first account.

**Cost.** A ticket with `I`, `K`, `SS`, `ST`, `FF`, `FL` or a letter outside ASCII reads the account's whole history, including its archived part. That was not timed.

**Not changed.** A cluster's first `compensate` waits for every shard. The first release registered no ticket, so any shard may hold the payment that forbids this one, and nothing
stored tells a cluster of a3c38c8 from one that was upgraded to it.

**Tests.** `TestTicketOfAnEarlierReleaseIsFoundFromItsFoldedSpelling`, `TestEveryTicketWithAnotherSpellingIsAmbiguous`.
