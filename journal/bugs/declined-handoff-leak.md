# Each declined handoff leaked an entry

An independent tester (a model) of the ledger found it: after 3 million payments into a wallet that was also being read, the payers' leader had 238 MiB of live heap against 46 MiB on the other nodes.

**Cause.** After a decline, the same call is handed off under a new transaction ID. `waiterTable.markHandedOff` replaced the slot's ID, and left the old one in its table.

**Fix.** It deletes the old one. The router's table of return paths already expires its entries.

**Test.** `TestCallThatWasHandedOffTwiceLeavesNoEntry`.
