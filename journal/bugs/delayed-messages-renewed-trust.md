# A node behind a congested link accepted a revoked token

**Found by** an independent tester (a model) of the clients.

**How it showed.** Packets reached one node 3 to 6 s late, without a gap. `credential revoke` succeeded after 2.2 s, and mints that were sent 0.2 and 0.4 s later committed through that node.

**Cause.** The command [waits for the silence timeout](revocation-returned-early.md), after which a node that has not answered must distrust its state. But each message renewed the trust from its
arrival, however old it was. A leader renewed it with its own reports.

**Fix.** The trust is a lease. Each message of the topology has a stamp of its sender's clock, and echoes the receiver's last one. The trust lasts 2 s from the echoed stamp. A leader's own report counts only
while the group has no other member.

**Cost.** 18 bytes in each such message. A node whose round trips to all others approach 2 s answers code 202 and fails health checks.

**Test.** `TestDelayedMessagesDoNotKeepANodeCurrent`.
