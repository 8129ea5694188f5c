# An idle channel handed an action to a shard that was long lost

It was a documented limit, from the project's own fault check. Handoffs stopped 150 ms after the first unacknowledged message, so on an idle channel the first action was handed off however old the outage was.

**Fix.** With each tick, the leader logs a ping of every shard for which its router knows no leader. The existing rules then apply. The router notices a lost leader only on a route that is used,
so the leader also sends one idle peer an empty packet every 50 ms, each at most once a second. That packet is not logged. Logged heartbeats on all channels would have cost an idle cluster a log write for each pair of shards.

**What remains.** An action that is handed off before the outage is noticed stays undecided, and what it reserved stays unavailable. No safe fix exists. The coordinator cannot tell a lost shard that has committed the action, and
perhaps acknowledged it, from one that never got it. Aborting would lose half of a committed transaction in the first case, and committing would skip that shard's guards in the second.
Without handoffs the same wait moves to the participant of a lost coordinator.

**Cost.** A new input in the log, and up to 20 small frames a second from each leader.

**Tests.** `TestNothingIsHandedToShardThatWasLostWhileItsChannelWasIdle`, and `TestKnownIssueHandedOffActionBlocksWhatItReserved` for the rest.
