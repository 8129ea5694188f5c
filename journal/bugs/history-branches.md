# A history's branches decide a fork

**Problem.** [The rules against former voters](old-disks-of-former-voters.md) left three losses. Old disks resumed if they had the present voters as dead or draining, or did not ask them.
The obsolete history won if it had changed its members at a higher index. And its topology stayed in the caches.

One schedule on 7 real processes shows them. Four nodes are drained, the disks are copied, the shard and the topology move to three of the four, and the copies start alone. Their history commits beyond the present log, and moves a voter.

| binary | mints before `confirm-disk` | balance on every node after contact (1,020 is right) |
|---|---|---|
| 3ff4562 | 5 of 5 | 119,000: the present voters were set aside |
| with branches | 0 of 5 | 1,020, and 3 nodes report the obsolete history |
| the same, 5 replicas on 11 nodes | 0 of 5 | 1,020, and 5 nodes report it |

Each is one run.

## What can be prevented

Copy every disk of a cluster, add nodes, move everything to them, stop those, and start the copies. Each copy has the same bytes, and hears the same, as after a power loss at the time of the copy.
So a rule either resumes in both cases or in neither. Nothing that is written later helps, because the copies lack it.

| rule without a trusted quorum | result |
|---|---|
| Always wait for `confirm-disk` | Prevents every fork that nobody confirms. But each power loss needs an operator, who then confirms by habit. Not built. |
| Count silent witnesses that are active (3ff4562) | Forks to dead, draining and unasked nodes too, although the disks know them. |
| Every group asks and counts all nodes | Provable for known nodes, but connects every pair, and two dead nodes need a confirmation on every node. Not built. |
| Count all nodes until the topology's leader has answered, and then the group's own (chosen) | Provable for known nodes. Above 32 nodes only the topology group asks all, and two dead nodes need a confirmation on its voters only. |

The proof is a count: an intact majority of the present voters is either silent, which blocks the recovery, or one of it answers. A shard can rely on the leader's topology because a placement is committed before the move.
One gap remains in that step: a placement that is changed back before the controller has recorded the members. Closing it needs every former placement in the group's record.

**Cost.** A power loss with two dead nodes that nobody has removed now needs an operator. Above 32 nodes, no shard resumes from a power loss before the topology group does.

## Which history wins

| identity | why not |
|---|---|
| A random ID for each recovery | Tells two histories apart, but not which to keep. |
| The time of the latest recovery | The present voters usually start last. |
| A chain of leaderships | Needs no clock in most cases, but grows with every election, so it must be cut. |
| A chain of recoveries, ranked by log index | An image can hold uncommitted entries that the present history dropped, which puts the obsolete branch later. |
| A chain of recoveries, ranked by configuration and then time (chosen) | |

Only the chosen one was built. The voters are former because the present history changed its members, and it did so before the restore. So its first own branch is under a later configuration, or else earlier in time.
The clock cannot be avoided in the second case: if the disks were copied after a power loss, both histories resumed from the same bytes and then moved.

A branch is a log entry of its own type, because the Raft library refuses a change of the configuration from a new leader and during a joint one. A leader needs no stored flag: it logs a branch if its log has only empty entries after its floor.
A branch takes about 12 bytes in each checkpoint, probe and topology message. Appends and heartbeats are unchanged, and a history without a branch has the formats of cluster version 4.

The topology records each branch with the version before it. A node ignores an obsolete sender and replies with its whole state, which replaces the other's.

Found on the way:

- A floor had only the other voters' logs. The replica with the longest one would have logged no branch, so a recovery without a trusted quorum now includes its own.
- An index from an obsolete witness's topology blocked the present voters' recovery until a restart, because only the highest was kept. It is now kept for each witness, and can fall.
- An obsolete voter of both histories could vote for a present candidate, without what it had forgotten. Replicas now compare configurations before they vote for a non-member, which costs a lagging one a round trip.
- The first test expected no branch after the reboot of one voter. That voter logs one if it leads before any entry with data commits. It is harmless, except that the clocks can then decide.
- The index rules could not be deleted. They still end a fork from before version 5, and a topology's record has only an index.

## Tests

The simulator's target `fork` first ran at cluster version 4 by mistake, and so without branches: 20 of 46 seeds failed, with the present voters set aside or deleted. At version 5, 4,400 seeds passed.
In 1,457 of them the obsolete history moved beyond the present log, 459 times with 5 voters. Five planted bugs were each caught within 21 seeds.
An exhaustive model checks the ranking on 935,116 forks of up to five events on each side, and the count on every set of silent nodes among eight. It has no messages.

The `fork` target runs replica hosts without a topology. The caches are covered by `topology/former_voters_test.go` and the runs above. No test covers a split in an obsolete history, or messages between it and other shards.

## The status

A tester's script found a shard without a leader whose status did not name `confirm-disk`. No replica was suspect: one of two voters had set its disk aside, so the command would not have helped. The status now says that.
A suspect replica that waits for the lost voter of an earlier configuration did lack the advice, and has it now.
