# A congested link into the topology leader made healthy nodes refuse calls

**Found by** an independent tester (a model) of the gateway, in [an earlier fix](delayed-messages-renewed-trust.md).

**How it showed.** Packets reached the leader 2 to 3 s late, without a gap. The five other nodes repeatedly answered code 202, held calls for 1 s and failed health checks.

**Cause.** The leader's late answers no longer renewed a node's trust, but still counted as contact. So the node asked its peers only after the trust had expired.

**Fix.** A node also asks its peers once half of the trust's time has passed.

**Cost.** Up to four more reports in each report interval, from a node whose leader is that late.

**Test.** `TestDelayedMessagesDoNotKeepANodeCurrent`, which now checks the healthy nodes every 10 ms instead of once.
