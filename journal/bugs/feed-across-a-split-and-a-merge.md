# The feed lost or doubled effects across a split and a merge

**Found by** two independent testers (models), at 57a4dd7e, without any fault.

**Symptom.** An `export` that was behind while a shard split, and one half merged with its other neighbour, exited with 0. It lacked 14 of an account's 100 mints, or minted 114.
Corrections, the scan of tickets and `verify` read the same feed.

**Cause.** At a split a cursor narrowed its slots, but kept its unsent parts for both halves. The join after a merge drops the parts of the cursor that is ahead and reads its slots again.
So it dropped the other half's share, or read again what another cursor still held.

| Option | Verdict |
|---|---|
| Never drop parts at a join: join only at equal timestamps | Not built. Two cursors of a busy shard may never be equal, and would read it twice for good |
| Rewind both halves to the sent position at a split | Not built. It is correct too, but reads up to a round again |
| **Divide the unsent parts with the slots** | Chosen. A cursor then holds exactly its own slots, so a join needs to know nothing of other cursors |

**Cost.** One copy of a list of parts at each split. The records' bytes are shared.

**Tests.** `TestFeedKeepsUnsentPartsAcrossASplitAndAMerge` has both directions. `TestReadersSeeEachSlotOnceAcrossRandomResharding` splits and merges real shard servers between the calls of the feed, the audit, the state export,
the supply changes and the history of a related account. It makes the lower slots lag, and repeats earlier calls. The old code failed 2 of its first 3 seeds, and the new one passes 200.
No earlier test had a real merge during a read: the test cluster could only split.

**The other readers.** By reading, a notification poller holds no unsent data. Its count of revoked credentials is off after a merge only for the upper parent's slots, while the lower one's poller gets the whole list.
