# A future-dated request in an unrepaired gap executed twice

**Found by** the developer of [the index repair](../design/index-repair.md), by reading, and shown by a test.

**Symptom.** While an index that 1093685 or 57a4dd7e had left incomplete awaited its check or rebuild, the repeat of a request in the gap executed again if its ID was a UUIDv7 dated after the run's last record.
A client's wrong clock makes such IDs, and so does 1 in about 2,000 raw hashes.

**Cause.** The run's filter of future keys was built from the same incomplete postings. All later UUIDv7s were let through, so that new actions could commit.

**A second cause**, found with the new test: a merged shard computed the highest key of its predecessors only at Open. The repair of a predecessor's index did not raise it, so the request was still taken for new after the repair, until a restart.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse every UUIDv7 until the check | Each upgraded shard with a redundant archive would stop for its check, by calculation 2.6 minutes for a year of history at 20 ms a read, and for as long as the archive is down |
| Refuse every UUIDv7 once a gap is known | The time before the check stays open, and the shard stops for a rebuild that reads up to its whole history |
| Scan the gap first | Its end is unknown, and the time before the check stays open too |
| **Let through only the IDs within a minute of the leader's clock** | |

The earlier argument, that a refusal of later IDs would refuse all new actions, overlooked that a new action's ID is also close to the present.

**Cost.** Until the check or the rebuild ends, a client whose clock is over a minute wrong, and a retry after a minute, get code 200, as random IDs already did. Nothing changes for a shard without such an index.

**What remains.** The repeat is taken for new if it arrives within a minute of the future time in its own ID, before the repair. Only the gap's pages tell it from a new action then, so no rule that keeps the shard serving can.
`TestKnownIssueRepeatInAGapAtTheTimeOfItsFutureRequestIDIsTakenForNew` shows it.

**Tests.** `TestFutureRequestIDInAGapIsNeverTakenForNew` fails without either fix. The other tests of gaps no longer exempt future IDs. It was not run on real processes.
