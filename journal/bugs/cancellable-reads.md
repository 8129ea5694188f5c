# A failed read blocked an account for a whole outage

Independent testers (models) of the ledger and of the clients' records found it. One read of an account on a healthy shard and one on a lost shard made every write to the first fail until the shard returned.

**Cause.** Reads were handed off like actions, and a handoff was never cancelled. A participant that had voted on a read of a lost coordinator was stuck in the same way.

**Fix.** From entry version 4, every shard of a read cancels its part when a peer is silent, or after 2 s. That is safe only if no response uses a view whose hold had ended, so:

- The deciding shard no longer answers the caller. The coordinator does, when it logs the outcome.
- If a read has participants, the coordinator answers only when each has confirmed that the commit found its hold.

A limit on the read's timestamp would have saved those rounds. It keeps the serial order, but with unequal clocks a read could show a write without an earlier one.

**Cost.** By count of messages, a read of two shards takes 3 consensus rounds instead of 2, as in 6646bba, and one with participants 2 more than before. Latency was not measured.

**Tests.** `TestReadThatWasHandedToLostShardIsCancelled`, `TestParticipantGivesUpReadOfLostCoordinator` and `TestReadIsNotAnsweredWithViewThatParticipantGaveUp`.

An independent tester (a model) later measured a read of three shards. At a round trip of 300 ms it took 3.5 s, against 2.5 to 2.8 s with a3c38c8. At 500 ms it exceeded the default timeout of 5 s over HTTP, where a3c38c8 took 4.2 to 4.8 s.
