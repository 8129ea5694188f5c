# Wrong answers of the console and the status

**Found by** the testing of release a3c38c8.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The kinds `import` and `freeze` selected nothing | The page shows `.import` without its dot, and compared the stored name | A filter takes both forms. A game may have a kind of the same name, so the page filters such a history itself | `SupplyKindFilter`, `HistoryKindFilter` |
| "Before" counted up to an hour more | The last interval was read whole | It ends at that time | `SupplyEndTime` |
| The depth chart rounded prices above 2^53 | The labels came from floating-point coordinates | They come from the prices | `LargePrices` |
| "No reachable majority" stayed after the recovery | A view that loads once gave up after four attempts | It shows the error and retries every 2 s. An audit still gives up, and its error has its time | `TestConsoleLoadsItsViewsAfterAnOutage` |
| "Actions commit" beside "Unavailable" | The topology group's warning assumed that the shards were up | It says only what that group's loss stops | The same, and `TestUnavailableClusterDoesNotReportThatActionsCommit` |
| A paused leader lagged by the whole log | Raft's match index is 0 until a member answers the new leader | The status uses the member's own commit index or, if it is unreachable, the new leader's first index | `TestLagOfPausedLeaderOmitsTheEntriesThatItStored` |

The names without `Test` are subtests of `TestConsoleOnBenchmarkData`.

**Cost.** The lag of a voter that was already unreachable before an election is a lower bound, since no live node knows its log.

**Wrong guess.** The outage test first expected an error from the supply view too. Its request has no deadline, and waits through the outage.
