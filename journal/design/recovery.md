# Recovery of a replica whose disk may be old

## Problem

Raft assumes that a replica never forgets a term, a vote or an acknowledged entry. A disk restored from an
image breaks that and keeps the replica's identity, so nothing on the disk shows it. A record of the last
synced log position, in memory that survives the process, proves the disk intact after a crash. After a
reboot there is no such record, and after a power loss of the whole cluster no replica has one.

So the protocol must let a replica that *may* have forgotten anything vote again, when all its peers may be
in the same state, with no operator. The fault assumption is that the replicas that really lost state are a
minority of each configuration. Beyond that a committed entry can be physically gone.

## Method

`internal/replica/recoverymodel` is a model of one group that follows the Raft library where it differs
from the paper: pre-votes, configurations that take effect at commit, a lazily synced commit index, sending
in parallel with the sync, and a Match index that never decreases. A schedule has 600 random steps: deliver,
delay or duplicate a message, time out, propose, change the configuration (joint, or add and then remove),
restart, reboot, roll a disk back to any earlier sync. It checks one leader per term, that each leader holds
every earlier commit, that commits agree, and that no leader names a commit index beyond a follower's log
(the library panics on that). It then ends the faults and checks that a new entry commits.

The search is random, not exhaustive: five replicas, two rollbacks and two recoveries need more than 60
steps, with dozens of choices at each.

## Options

### 1. Always rejoin under a new replica ID

Safe and simple, but it needs a leader. After a full power loss there is none. It stays as the fallback for
an empty or corrupt disk. Until commit 50d7799 it also served a suspect replica whose group had a leader while some voter was silent.

### 2. One round of probes, with incarnation filtering (the first design; failed)

The suspect probes every voter once. A responder drops messages from the prober's earlier incarnations, steps
down if it leads and has counted more than the prober holds, and reports its term and log position. The
prober takes the highest of each as a floor. The model is generous to it (`SingleRound`): it has a perfect,
durable order of incarnations, which a rolled-back disk cannot supply by itself. It still fails in two ways.

| replicas | schedule | result |
|---|---|---|
| 3, one old disk | A message that the leader sent before it stepped down arrives after the recovery. Its term is current, and its commit index is beyond the shortened log. | The library panics (seed 3). |
| 5, two old disks | B acknowledges an entry and is rolled back. It probes D, which lacks the entry. D then acknowledges, the leader commits with B and D, is rolled back itself, and answers B's probe. No reply showed the entry. | B is elected without a committed entry (`runLateQuorum`; the random search found a lost commit at seed 456287 before commit 50d7799, and none in 500,000 schedules since). |

The cause of the second is that the replies are not taken at one instant. A quorum that counts the
forgotten promise can complete after one member has replied and before another forgets.

### 3. Two rounds, with a token for each pair of replicas (not built)

The first round makes every voter stop counting the old incarnation; the second collects the positions. That
repairs the order, but every message needs a token, a restart needs a handshake, and the leader must inspect
its Match indexes. The stale message of the first row needs yet another rule.

### 4. Two rounds, with the Raft term as the fence (chosen)

Raft already discards whatever belongs to an earlier term, and resets Match in a new one.

1. The suspect collects the term of every voter, and chooses the fence term: the highest plus two.
2. It makes every voter advance to the fence term, durably, and collects their last log positions. The
   highest is its floor. It then follows at the fence term, and supports only logs that reach the floor.

A replica that receives a pre-vote request first advances to the candidate's term. So an election in term
t implies that a quorum durably had t - 1, and one member of that quorum still has it. Every election that
the suspect can have taken part in is therefore at most one above the highest reply, and below the fence.
After round 2 no quorum can complete in such a term, and every quorum that did complete has an intact member
whose reply shows it.

It adds nothing to ordinary messages. Its cost is one election in each group of a rebooted node, which the
deposed leader starts at once. A killed process pays nothing, because its position record survives.

## A voter that stays silent

Option 4 needs every voter. At first, a suspect replica that heard a leader for 20 s gave up its ID. With five replicas, one dead and one rebooted,
that left three votes until a snapshot had arrived. One more lost disk then ended the group, although only two disks of five were lost
and an operator could have confirmed the third (simulator bug 9).

| option | why not |
|---|---|
| Never give up the ID | Nothing is lost, but with one node dead, the second reboot of a rolling upgrade stops the shard. |
| The leader removes the silent voter | The same window with other roles: that voter may be intact, and now loses its vote. |
| Keep the old replica until the new one is promoted | A node would have to run and route two replicas of one group. |
| Recover under the same ID, through a quorum (chosen) | |

A voter is *trusted* if it is neither suspect nor below its floor. After 1 s, the terms of a trusted quorum end the first round. Every term that
has had a leader is known to one of them, so the fence is above it. The silent voter may still be a candidate in a higher term, with the forgotten vote,
and replies alone cannot exclude that. So the second round ends only when a voter reports a *committed* entry of a term at or above the fence. That entry was
created after the restart, and a quorum without the suspect holds it. Every older candidate has a log below it and cannot win, and the floor covers it. If the
silent voter answers first, its reply completes a first round and the ordinary second one follows.

While writing that argument I found one more schedule. The replica may now resume below a term in which it once campaigned, campaign there again, and count a delayed
vote from a voter that has since forgotten it. A vote therefore repeats the term of the log that it was granted for. The removed fallback had also hidden a
case: a disk so old that every voter it names has been replaced. The replica now probes the sender of a heartbeat too.

A recovery with a silent voter took 20 s and a snapshot. It now takes 1 s and one election. With three replicas, a trusted quorum is all the others, so nothing changes.

## Each rule is necessary

`go test -v ./internal/replica/recoverymodel` prints the schedule for each row.

| rule removed | violation | found by |
|---|---|---|
| be suspect after a reboot | two leaders, lost commit | seed 41 (3 replicas), 1 (5) |
| the suspect mark is durable | two leaders, lost commit | seed 3462 (3), 3074 (5) |
| probe every voter, not a quorum that includes the prober | lost commit | seed 26 (3), 4907 (5) |
| follow the later configurations that replies name | lost commit | seed 207 (3), 28537 (5) |
| a nonce for each start | library panic | seed 7490 (3), 131973 (5) |
| vote only for logs that reach the floor | lost commit | seed 39 (3), 96 (5) |
| campaign only with a log that reaches the floor | lost commit | seed 55 (3), 1111 (5) |
| responders advance to the fence term | lost commit | `runLateQuorum` (5) |
| responders sync before they reply | lost commit | `runLateQuorum` (5) |
| plus two, not plus one | two leaders | `runRepeatedCampaign` (3) |
| a pre-vote advances the term | two leaders | `runUnknownTerm` (5) |
| only trusted voters stand in for a silent one | library panic | `runSilentLeader` (5) |
| then wait for a commit at or above the fence | lost commit | `runSilentCandidate` (5) |
| a vote names the term of its log | two leaders | `runCampaignAfterCommit` (5) |

The random search missed six of the last seven in 500,000 schedules each, and was not completed for the last. They are
scripted from the safety argument, and the same scripts pass with the rule in place. This also says how far
to trust a clean random search here: it is evidence, and the argument above is the reason.

A reply reports the higher of the responder's log position and its own floor. That rule is not needed under
the fault assumption. It is there so that a second rollback, before the first replica has caught up, stops
the group instead of losing the entry.

## Results

Before the rules for a silent voter (with them, the command in [docs/simulator.md](../../docs/simulator.md#recovery-model) passes):

| replicas | schedules | steps | elections | commits | configuration changes | rollbacks | recoveries | violations | left to an operator |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 5,000,000 | 2.7 billion | 22,679,487 | 47,806,059 | 13,762,682 | 49,513,368 | 29,286,694 | 0 | 10,841 |
| 5 | 5,000,000 | 2.9 billion | 13,835,139 | 31,432,043 | 8,352,918 | 49,935,390 | 22,614,525 | 0 | 6,339 |

The last column is the first limit below. A schedule has about ten rollbacks, aimed at the replica that has just
answered something. In an earlier run of 300,000 schedules, 501 ended that way, and 3 of those had no rollback.

## Wrong guesses

- The first long run reported lost commits and two leaders in the chosen protocol, about once in 50,000
  schedules. The model synced a follower's entries and its commit index in two steps, so an image could hold two
  configuration changes that both looked uncommitted, and the replica won an election with a quorum that was
  two configurations old. The protocol was right, but the finding is a real requirement on the write-ahead log:
  entries and the commit index that came with them must become durable atomically.
- The same artifact made the random search appear to catch the removal of all eleven rules. Once it was fixed,
  four removals passed, which is why they are scripted.
- A run of 3,300,000 schedules ended in a group that elected nobody. The model ignored a pre-vote request for its
  own term, where the library answers it. Only the model changed.
- The model keeps a removed replica reachable, so it missed that the real one deletes itself: the simulator found
  that, and a suspect replica that never asked again (journal/design/simulator.md).
- A single position is not enough for the record outside the data directory. After a rollback the log reuses
  positions, so an image from the abandoned branch can reach the recorded one. The record also holds a random
  value that each start writes to the disk.

## Limits

- These runs had no learners and no voter set below the initial size, and so missed [a loss after a promotion](../bugs/old-disk-after-promotion.md).
- If no replica that knows itself to be a voter reaches some floor, the group waits for an operator. That happens
  when the only log with an uncommitted tail is rolled back right after it answered probes. No replica can tell it from a
  lost commit. A new voter that had not learned of its promotion was a second case ([rack-loss-during-move.md](../bugs/rack-loss-during-move.md)).
- A group with three replicas, one destroyed and one rebooted before the replacement, also waits for an operator.
- Restoring a machine's memory from a snapshot is not supported.
