# A ticket paid once in each letter case

**Found by** an independent tester (a model) of the support tools.

**How it showed.** `VERSTOẞ-1` and `verstoß-1` both paid, and so did `İADE-1` and `iade-1`.

**Cause.** The request ID came from the ticket in upper case, which is no case folding.

**Fix.** It comes from the folded, normalized ticket in upper case, which for ASCII and most other letters is the same text. Where it differs, the command first looks for a use under the
spellings of the earlier releases. Refusing such letters would have been simpler, and would break a support desk that uses them.

A spelling that cannot be derived from the typed one, such as `İADE` for `iade`, needed [a later fix](ticket-of-an-earlier-spelling.md).

**Cost.** Up to four more lookups for a ticket with such a letter.

**Test.** `TestTicketPaysOnceInEverySpelling`.
