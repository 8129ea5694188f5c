# One blocked account stopped all settlements to its shard

Three independent testers (models) found it. A maker had an undecided `up_to` burn, or a read, with a lost shard. No other maker on its healthy shard was paid.

**Cause.** A settlement takes the oldest payables and is all or nothing, so each tick built the same one, which was refused again.

**Fix.** From entry version 4, the shard that refuses a settlement evaluates the part of each account that waits for a silent shard, and names all that would have to wait. The books' shard sets their payables aside, as for a
full wallet, and builds the next settlement at once. That covers every cause of a wait, such as a held delivery container. Naming one account in the refusal would have set aside
20 a second, while all return every second.

**Cost.** A new message between shards. A blocked account is paid up to 1 s after its reservation ends.

**Test.** `TestBlockedAccountDelaysOnlyItsOwnPayable`, with 257 blocked accounts.
