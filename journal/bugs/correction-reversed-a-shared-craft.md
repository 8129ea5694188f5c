# A repeated apply made another ticket reverse a shared craft

**Found by** an independent tester (a model).

**How it showed.** A craft of two applied tickets was deferred. After the earlier ticket was applied again, the later one burned the output, and restored the other's faulty input as clean.

**Cause.** The later ticket took the other's first registration after its own `--since` for the first of all, and so ignored the conflicts before it.

**Fix.** It keeps each ticket's last selection from before `--since`. If that includes the ticket's latest one, the later registrations give no priority.

**Cost.** No further read: the registrations were listed already.

**Test.** `checkRepeatedTicketKeepsCraftDeferred` in `TestCorrections`, which fails without the fix.
