# Review of the tests that changed after a3c38c8

An independent reviewer (a model), who wrote none of the changes, read every changed or removed line of the tests, the simulator, the recovery model and the checker from a3c38c8 to e1752b6.
Changes that only follow a new signature, or only add a case, are not listed.

## Loosened, and now strict again

| change | what was lost | now |
|---|---|---|
| `TestQuickSeeds` ran up to four times its seeds (00fcc00) | Its coverage assertion had failed, and the limit was raised | The version of a3c38c8 is back, and passes. Its rarest event, `trigger handoff sent`, occurred 630 times in 3,000 seeds, so 30 seeds can miss it again. The simulator should then reach it more often |
| The checker's `shared_ids.go` | It ignored a service's closure of an ID that actions with and without a session share, so a commit after it went unreported | It judges that closure. The corruption "an action commits under a shared ID that a service closed" failed before. Other lookups that may concern either action are still not judged, nor is the name of the closer |
| `TestSessionExpiresOnlyAfterFullTimeoutSinceElection` waits one more tick (a9096f9) | The fix needs that, but the test then accepted any expiry within 1,250 ms | It asserts the millisecond |

## Changed with the system, and accepted

| change | verdict |
|---|---|
| The planted bug `acknowledge-before-fsync` awaits lost frames (db01b86) | Easier to catch, but it is the bug's direct effect, and no check of the product changed. Three other planted bugs still need the comparison of entries |
| `openSession` in the SDK's tests (cfc6754) | No earlier test has a timeout above the new maximum, so each gets the same values |
| `TestRecoveredReplicaVotesForNoLogBelowItsFloor` cuts off the replica with the full disk, which may now lead (d7b7acd) | As strict: without the comparison with the floor, it fails with "node 3 leads" |
| The checker's `upgrade.go` and `listings.go` | The second boundary excuses only rules that a3c38c8's checker lacked. The test from the first release kept its assertions |
| `TestReadOfTwoShardsTakesTwoRounds` now expects three (26d9344) | A real cost in latency, for a read that can be cancelled. The count is still exact |
| `TestOutcomeIsRejectedOnlyIfNoCopyCanCommit` expects Unknown for a reused ID | The earlier expectation was the wrong answer |
| The damage tests of `replica` and `node` expect the same replica ID | They require an installed snapshot or a new directory instead. `TestDamageThatIsFoundOnEveryReplicaInTurnCostsNoVote` now covers the vote of a replica that stays damaged |
| `TestLargeResponseDoesNotTakeTheLastMemory` uses two credentials | The same bytes and assertions |
| The scrub counts a missing file as damage | Stricter. `TestScrubSkipsMergedRunsAndDroppedSegments` covers deleted files |
| `TestManifestOfAnyLengthUndoesNoCommit` skips runs of zeros | The skipped lengths give identical files |
| The compiler's test moves an item into itself across accounts | `TestMoveOfItemIntoItselfIsACycle` has the case within one account |
| The simulator's faults, tears and `isHealthy`; the recovery model | More faults and checks, with the same limits |

## Tests that were weak at a3c38c8

| test | state |
|---|---|
| `TestPowerLossKeepsLastCheckpoint` | It has its 12 seeds again (08f6eb1) |
| The wait for the cluster's time before a lasting cut | Removed (04db1be). The stall is [a known issue](undecided-time.md) |
| `TestBacklogDrainsAtTheSpareCapacity` and the reservation for a first response | The first runs with both rates. `TestFirstResponseOfAKindReservesExactlyItsCopies` asserts an equality (08f6eb1) |
| Two shard tests without a counterpart with handoffs | [That list](../measurements/final-check.md) is out of date. a3c38c8 already has `TestUnavailableIsNotStoredWhileHandoffsAreSuspended` and `TestHandoffPassesQueuedDebitAndLeavesWalletReadable`, which assert as much |
| `TestScenarios` | No session may be lost. Except in the overload, every call must be answered within the longest fault plus a session's timeout of 10 s. In 10 runs of all 13 scenarios on a busy machine, the longest wait was 3.1 s |
| Garbled blocks in the simulator | Every disk has them. With that disk, a3c38c8 fails 3 of the first 800 `ledger` seeds |
| Traffic across an upgrade | Both tests run with the tag `slow`, and have no skip |
| Planted bugs | `.ci/run` plants all 62. That took 4 minutes, and 47 minutes of CPU, on 32 cores beside other work |

`book-keeps-expired-orders` showed in 1 of 3,000 seeds, so an unrelated commit could have made CI slow or failed it. CI plants that bug under a Go test instead.
The next rarest showed in 9 of 8,000 and 5 of 3,000 seeds, and the limit is now 30,000. Storing the seed that catches each bug would not work, since most commits change what a seed does.
The disabled admission rules (`-mutate` in package `overload`) are still not in CI: they had used 34 minutes of CPU without finishing.

## A seed that fails

At e1752b6, `replica` seed 3189 never recovers. The leader's log is stalled at entry 27, while both followers save a checkpoint at entry 30. All lose power, and `corrupt-machines` damages
both followers' machines. The intact replica then needs a snapshot, which only a damaged machine could send. The fault is meant to wait until every replica holds the state, but `isHealthy` counts a leader as caught up
whatever it has stored. And only a leader keeps its log for a lagging replica. The second is [fixed](only-intact-replica-lagged.md), and the fault is unchanged.

## The quick seeds, a second time

A later change made the 30 `ledger` seeds miss `trigger handoff sent`, and 786ca6f again ran further seeds. That is undone, and the test is that of a3c38c8. Instead, 40% of the `ledger` seeds
enable interrupted handoffs with extra weight. The trigger now fires in 57 of 160 seeds, where it did in 11 of 140, and the rarest required event in 38.
