# Merges

## The problem

Every shard costs CPU, and a split was for good. A hot book that moves costs two shards each time, so the planner had to stop splitting at four replicas for each core. An operator who had
prepared a launch with too many shards could only restore a backup into the same number.

A split is easy because one log decides it, and each replica has all that the child needs. A merge joins two logs, and every other shard has a channel to each, with handoffs in it that nobody may cancel.

## Where the state goes

Only the last was built. The others were argued.

| Option | Why not |
|---|---|
| The upper shard sends its rows and history through the lower's log | Gigabytes of rows and all history pass through Raft and into each continuous backup |
| One Raft group runs both state machines | Their transactions still take two rounds and a channel, and each keeps its store. It saves only heartbeats |
| The lower shard absorbs the local frozen replica of the upper at one of its entries | That entry cannot be executed from the log alone. Each replica, each restart and each restore needs the other shard's files at that point, and one without them must count as damaged. The lower's slots would pause less |
| **Both freeze, and a new shard starts from the two** | It pauses both, and takes a new ID |

A frozen state never changes, so every checkpoint and snapshot of it is the same input. The new shard is then a split's child in all that is hard: its voters, the suspicion of an old disk, the voter that
missed it, and the fences that it asks for again. The parents stay as ordinary groups that repair their replicas, until their successor has all of its own.

## Who commits

A shard that froze by itself would be down for as long as its partner cannot drain, as during the outage of a third. So the upper drains and asks, the lower drains, and its freeze is the commit. Either gives up after
the timeout of a split until it has asked or frozen. Both log the plan with its random ID first. A restore to an instant between the two freezes thaws the lower, and the request or answer that is still in an outbox then matches nothing.

A frozen shard logs no acknowledgement, so it repeats its answer in every tick, and freezes only if that fits into the channel's window.

## The other shards' channels

| Option | |
|---|---|
| Each peer closes its channel before the freeze | Two more rounds with every shard, inside the pause, and a way to reopen them |
| The new shard goes on with both parents' channels | Routing, backups and the cut's counts need aliases for ever |
| **The new shard delivers the parents' last packets** | |

A parent has no fragment when it freezes, so its outbox has the end of everything that it executed. A peer that has executed that packet may abort whatever still waits for the parent, even a handoff. It then removes the channel.
It needs no tombstone: each new shard has the highest ID, so a lower ID that the slot map lacks has ended, and its late packets are dropped. If the new shard is merged before a peer answers, its first message is in its own last packet.

## The rest of the state

| | |
|---|---|
| Rows | Pebble ingests tables, but not another store's files. The upper shard writes its rows as tables while it serves, and one more with each checkpoint. The new store is the lower's links plus those |
| History | [Both logs become predecessors](history-predecessors.md) of an empty one |
| Fences | A revocation may have reached one parent only. The merged row has it as draining, and the first entry completes and records it. Until then the shard serves no read, or a revoked lease would look live |
| Timeouts | Sessions and quota leases count logged ticks, which differ between the parents. Each is shifted by the difference |
| Payables | Two books may have equal sequence numbers, so the queue's order now has the book as a second key |
| Notifications | The new replica takes both parents' from memory, so a subscriber gets no gap |
| Digests | Each parent's stops at its freeze, and the new one is their hash |

Each section of a shard's state must name a function that inherits it, and a test checks that.

## When the planner merges

An idle cluster has only cold shards, and an operator may have made them for a launch. A minimum count would be one more setting. Instead a split by the planner marks its boundary, and only such a boundary is merged away.
A cold shard has a sixth of the load that splits one. The delay is 25 hours, because a shorter one would split and merge with each day's peak, and every merge adds two logs to the history for good.

## The pause

Three nodes and six shards ran `peak` at 60,000 actions/s on a quiet 32-core machine, with a temporary trace. The slowest calls of four merges took 505 to 639 ms, so **the target of 100 ms is missed**. The table has the
leader's steps in the two merges that were traced.

| Step | ms |
|---|---|
| The upper shard's drain and request, and both freezes | 16 to 18 |
| Their last checkpoints and exports | 25 to 46 |
| Combining the stores | 29 to 35 |
| Opening the new shard, of which the market takes 41 to 45 | 56 to 57 |
| Its election and first entry | 50 to 56 |

That is about 200 ms. The rest was first blamed on the new slot map's way to the routers and on the SDK's backoff. It was the followers' delay and the new shard's empty memory: see [the second round](split-pause.md#the-second-round-for-merges-too).

## Checks

Of 3,000 seeds none failed, half of them with merges in every seed. Seeds catch seven of the eleven planted bugs. They did not reach the other four in 700 seeds: a lost last packet, two races with a revocation,
and the inherited notifications. Unit tests catch those. On real processes, the checker's test with faults and a running backup passed ten times in a row.

## What went wrong

- **A frozen shard ignored the restart of its digest.** A replica without a digest then never matched, and each snapshot waited its full 3 s. By then the damaged replicas had released the snapshot's entry, and refused it, again and again. One of 660 seeds found that.
- **The first merge under load took 18 s.** Pebble's `Open` starts a compaction that is due, and waits for it, and ours are paced. The ingested tables always make one due, but any restart or split could meet it. The first fix removed the
  scheduler's timer, which was the wrong cause: the flush in `Open` starts it. The scheduler now grants nothing until `Open` has returned.
