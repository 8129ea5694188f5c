# The only intact replica could not catch up

**Found by** an independent reviewer (a model) of the tests, with seed 3189 of the simulator's `replica` target. Seed 50004748 of the `ledger` target, one of 6,000 at 4ca16dc, ended in the same state.

**How it showed.** One replica lagged while the other two saved a checkpoint and truncated their logs. Both their machines were then damaged, and the shard never recovered.

**Cause.** Only a leader kept its log for a lagging member. The intact replica so needed a snapshot, which only a damaged machine could have sent.

**Fix.** Each heartbeat names the last entry that all members have stored, and followers keep the later ones, within the leader's limit. Making the simulated fault wait for the lagging replica
would have hidden the bug. A replica that lags by more than that limit, or whose peers' disks were full, is no copy of the recent entries: damage to all others then needs a restore.

**Cost.** While a replica is down, the logs of all its peers grow to the limit, and not only that of its leader.

**Test.** `TestOnlyIntactMachineCatchesUpFromTheLogOfAFormerFollower`.
