# The queue of a flooded account

**Problem.** Commands that each reserve the same stack take two rounds apiece, about 250 a second. At a higher rate the account's queue grew until everything in it reached the timeout of 2 s,
including [a freeze](../bugs/busy-account-delays-freeze.md) and [other makers' settlements](../bugs/busy-seller-delays-settlements.md). The rules are in `shard/account_queues.go`, from entry version 8.
None applies until the first use in a queue, a fragment that is no deposit, is 100 ms old. Until then each costs one comparison.

**The bound.** A credential's new use is refused once its queued uses times the queue's delay reach 64 × 200 ms. With a service time of s, the wait then settles at the root of 12,800 × s:
0.23 s at 4 ms, and 1 s at 80 ms. The account's rate is unchanged, since its queue never empties.

| Option, not built | Why not |
|---|---|
| Refuse while the head is old | The queue empties and refills in bursts, and other credentials are refused with the flood |
| A fixed length | A hot wallet has hundreds of fragments that share one wait, and a distant shard needs a far shorter queue |

**Passing.** A fragment may wait only for earlier positions, or transactions can deadlock. So there are two rules:

- A checkout, or an operator's command on one account, takes the position just after the first use. Every fragment that has voted in its turn is before that use, so this is a valid position.
  It also holds back the later uses, without which a freeze might never find the account unreserved.
- A settlement has up to 256 accounts, for which no such position is known. It needs no other shard's vote, so its reservation ends whatever else waits, and it may simply vote early.
  It does so only past queues whose account has a reserved use. Otherwise overlapping settlements of many shards could starve a barrier or a debit that waits for deposits to end.

Setting the busy payee aside, as for a silent shard, was not built: that account would then get no proceeds while it sells.

**What remains.** A burst that arrives within 200 ms is admitted whole, and its end can still time out. An operator's transaction on several accounts waits its turn in the bounded queue.
A settlement that itself conflicts with the flood's reservations does too.

**Checks.** The simulator passed 300 new seeds, and 300 more in a build whose thresholds were 0 and 20 ms and 3 uses, in which it reached every statement of that file.
The rates of `contended` and `hot-wallet` are [unchanged](../measurements/largest-requests.md#ordinary-loads).
