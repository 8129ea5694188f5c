# A repeated apply made another ticket reverse a shared craft

**Found by** an independent tester (a model).

**How it showed.** A craft of two applied tickets was deferred. After the earlier ticket was applied again, the later one burned the output, and restored the other's faulty input as clean.

**Cause.** The later ticket took the other's first registration after its own `--since` for the first of all, and so ignored the conflicts before it.

**Fix.** Up to its last `apply` before that registration, the later ticket still respects the mints that the other had registered before `--since`, as its plans did then. After it, it respects all.
The first version gave no priority at all, which undid the reversal of a vendor's payment for units that the other claimed only later (`checkRepeatedTicketUndoesNoCorrection`).

**Cost.** Such a ticket may be traced twice, in the same pass over the feed.

**Test.** `checkRepeatedTicketKeepsCraftDeferred` in `TestCorrections`, which fails without the fix.
