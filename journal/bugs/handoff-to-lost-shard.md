# An idle channel handed an action to a shard that was long lost

It was a documented limit, from the project's own fault check. Handoffs stopped 150 ms after the first unacknowledged message, so on an idle channel the first action was handed off however old the outage was.

**Fix.** With each tick, the leader logs a ping of every shard for which its router knows no leader. The existing rules then apply. The router notices a lost leader only on a route that is used,
so the leader also sends one idle peer an empty packet every 50 ms, each at most once a second. That packet is not logged. Logged heartbeats on all channels would have cost an idle cluster a log write for each pair of shards.

**What remains.** An action that is handed off before the outage is noticed stays undecided, and what it reserved stays unavailable. No safe fix exists. The coordinator cannot tell a lost shard that has committed the action, and
perhaps acknowledged it, from one that never got it. Aborting would lose half of a committed transaction in the first case, and committing would skip that shard's guards in the second.
Without handoffs the same wait moves to the participant of a lost coordinator.

`TestCoordinatorCannotTellACommittedHandoffFromARejectedOne` shows that: the healthy shards have the same bytes after an acknowledged commit and after a rejection, so whatever they did would be wrong in one run. Releasing only
the reservation fails too, since a read must show the payment if it was acknowledged, and must not if it was rejected. The revocation must wait for the same reason: a commit may have a later timestamp than it.
Only a decision that is stored on a majority of three or more shards would survive the loss of one. That adds a consensus round to every action on two shards, and helps only if their failures are independent, which in a cluster of three nodes
they never are. The brief allows durable actions to wait or be refused while a shard has no majority.

**Cost.** A new input in the log, and up to 20 small frames a second from each leader.

**Tests.** `TestNothingIsHandedToShardThatWasLostWhileItsChannelWasIdle`, and `TestKnownIssueHandedOffActionBlocksWhatItReserved` for the rest.
