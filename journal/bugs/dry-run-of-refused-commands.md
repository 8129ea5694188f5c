# Dry runs accepted three more refused commands

**Found by** an independent tester (a model) of [the earlier fix](dry-run-limits.md).

**How it showed.** `--dry-run` succeeded, and the command failed, for `compensate` of account 2^64 - 1 (code 105), and for `confiscate` with an overflow
of the recipient's balance or with more than 20,000 items.

**Cause.** A compensation of the reserved account has the actor and the request ID of its ticket's registration, so it conflicted after it had bound the ticket.
The dry run of `confiscate` read neither account.

**Fix.** `compensate` refuses the reserved account before it connects. The dry run of a new confiscation calls `checkOverflow` for the recipient.

It also calls `checkSourceAccount`, which applies the operations in order to a copy of the source account. That finds more than 20,000 items, too low a
balance or quantity, and an item that is gone, checked out or taken by an earlier `--item`. The API cannot evaluate an action without executing it, so
these rules are repeated in the CLI, and the tests run each case both as a dry run and on the ledger.

**Cost.** Two reads in a dry run, and with `--item` one more for each 1,000 items of the source account.

**Tests.** `TestCompensationOfReservedAccountIsRefused`, `TestDryRunOfConfiscationFailsForOverflowOfRecipient`, `TestDryRunRefusesConfiscationAboveItemLimit`
and `TestDryRunOfConfiscationAgreesWithTheLedger`.
