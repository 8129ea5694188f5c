# Leadership transfers over slow links

**Found by** an independent tester (a model) that checked a record of requests during rolling restarts.

**How it showed.** With delays of 62 and 26 ms to a restarted node, the term rose from 2 to 56 in 75 s, and `status --wait` failed. Once, with 150 ms on all links, a node got no leader at all.

**Causes.**

- The old leader learned of the new term from the third voter, took it for a recovery's fence, and campaigned at once.
- A target had to lag by less than 275 ms, and the measure of lag includes a round trip. At 150 ms each way no transfer ever started. The transfer's timeout, and the voters' delay
  before their own campaign, were below that round trip too.
- A failed transfer was repeated every 2 s.

**Fix.** Whoever takes part in a transfer leaves its target 750 ms. The leader measures each member's round trip from its appends, and allows for it in the lag and the timeout. After two failures, planned
transfers back off from 2 s to 16 s.

**Cost.** If the target fails in the middle of its election, the next one starts after 750 to 1,025 ms instead of 137 to 275 ms.

**Tests.** `TestTransferOverSlowLinksTakesOneTerm`, with eight sets of delays up to 250 ms, of which six failed before, and `TestFailingTransferIsRepeatedLessAndLessOften`.
