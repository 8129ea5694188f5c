# A seal returned while actions were undecided

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** Under draws on shared wallets, the old cluster acknowledged actions up to 1.7 s after `seal` had returned. The backup counted as sealed, and the restored cluster lacked 65 of 724 acknowledged actions.

**Cause.** A shard reported its seal as soon as it had applied the entry. The restore revokes all sessions, which aborts the queued transactions.

**Fix.** A shard reports the seal, in `SealShard` and in every cut, only once it coordinates no undecided action. A sealed shard starts none, so that state is stable, and a decision that a participant has not received is in the coordinator's outbox. A backup of format version 1 does not say whether actions were undecided, so `restore` warns about a sealed one.

**Cost.** `seal` takes as long as the last action.

**Tests.** `TestSealIsIncompleteWhileAnActionIsUndecided`.
