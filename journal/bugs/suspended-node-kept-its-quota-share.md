# A suspended node kept its share of a mint quota

**Found by** an independent tester (a model), by reading. On three processes, a node with an emulated suspend of 135 s then minted after another had used the whole quota.

**Cause.** A node timed its lease on the monotonic clock, which stands still in a suspend. The quota's shard meanwhile expired the lease and gave the share to other nodes, so the resumed node
could mint its unused share beyond the quota.

**Fix.** The node's table adds the suspended time to the monotonic time. That needs Linux, and a suspend that `CLOCK_BOOTTIME` counts.

**Cost.** One `clock_gettime` system call for each mint under a quota: 230 ns on a busy machine.

**Test.** `TestLeaseExpiresDuringASuspend`.
