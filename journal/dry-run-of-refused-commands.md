# Dry runs accepted three more refused commands (one is open)

**Found by** an independent tester (a model) of [the earlier fix](dry-run-limits.md).

**How it showed.** `--dry-run` succeeded, and the command failed, for `compensate` of account 2^64 - 1 (code 105), and for `confiscate` with an overflow
of the recipient's balance or with more than 20,000 items.

**Cause.** A compensation of the reserved account has the actor and the request ID of its ticket's registration, so it conflicted after it had bound the ticket.
The dry run of `confiscate` read neither account.

**Fix.** `compensate` refuses the reserved account before it connects. The dry run of a new confiscation calls `checkOverflow` for the recipient.

**Open.** That dry run still does not read the source account, so it misses the limit of 20,000 items, too low a balance, and an item that is gone or checked out.
No fix was tried: it would repeat the ledger's rules in the CLI. `docs/support.md` lists these cases. The command is rejected whole.

**Cost.** One read in a dry run.

**Tests.** `TestCompensationOfReservedAccountIsRefused`, `TestDryRunOfConfiscationFailsForOverflowOfRecipient` and `TestKnownIssueDryRunAcceptsConfiscationAboveItemLimit`.
