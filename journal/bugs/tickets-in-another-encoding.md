# Two tickets in Latin-1 counted as one

**Found by** an independent tester (a model) of the clients.

**How it showed.** Of two tickets that differed only in bytes that are not UTF-8, the second printed "Nothing more is changed" and paid nothing.

**Cause.** Changing the letter case replaces each such byte by U+FFFD.

**Fix.** `compensate` and `confiscate` refuse such a ticket. Its encoding is unknown, so it cannot be converted.

**Cost.** A ticket that an earlier release paid in that form is not recognized when it is typed again in UTF-8, as before.

**Test.** `TestTicketThatIsNotUTF8IsRefused`.
