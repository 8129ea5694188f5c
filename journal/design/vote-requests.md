# A vote request waits for the disk

**Problem.** With `AsyncStorageWrites`, the Raft library holds back votes and acknowledgements until the log write is done, and the candidate's
vote for itself too. It does not hold back `MsgVote`. We had assumed that the candidate's own vote protects the term. It does not: the two other
voters of three are a quorum without it. A replica whose write had stalled won term 3, sent an entry, was killed, restarted in term 2, and won term 3 again with
another log. Two different entries then had the same term and index, and an acknowledged one was lost in 36 of 40 seeds of a scripted scenario.

**Options.**

| option | result |
|---|---|
| Count the election only once the candidate's own vote is durable | Keeps the two syncs parallel, but means filtering the votes before the library sees them and replaying them later. The request would still advertise a log that the sender may lose. Not built. |
| Hold `MsgVote` until the group's writes are durable | One more sync in series in an election, about 0.5 ms. Chosen. |

**A second fault of the same audit.** The library counts any pre-vote grant while it is a pre-candidate, whatever term the grant names. Recovery of an old disk
relies on "a vote request in term t follows a quorum that stored t-1", which a delayed grant broke. The replica's own grant arrives through its log write and can be just
as stale, so both paths are filtered.

Both tests in `internal/cluster/replica/durability_test.go` fail without the change ("the replica leads term 3, which it has not stored"; "requests votes in term 4, expected 3").
The list of all messages is in docs/replication.md.
