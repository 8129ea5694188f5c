# Players' deposits to large offline accounts had no window

**Found by** an independent tester (a model), on b5ec0d01.

**How it showed.** In one batch of 130 KB, 2,400 leased players each minted an item into an offline account that had 250 items with 1,000 bytes of attributes. Nodes reached 797 and 890 MiB with a limit of 256 MiB. The same deposits from a service gave 327 and 353 MiB.

**Cause.** [The windows](../design/cold-memory.md) exempted every narrow action with a session, so that players would never wait behind a service. The whole batch was logged before its first deposit had pinned a page.

**Fix.** A transaction with a session that names an account without a lease has a third window, with a sample and a lane of its own. No memory pressure but the last level defers it. The script now peaks at 396 to 428 MiB, which is the open remainder of C7.

| Option | Verdict |
|---|---|
| Share the services' window and lane, as the tester proposed | A service's flood would hold players' mail and fees for a second |
| Sample only the accounts without a lease | Built first. If all players pay a fee into one account of another shard, their own shard gets no sample, and stays at 128 calls in flight |
| Sample all local accounts of such transactions (chosen) | The leased accounts halve the estimate, so the window is about twice as wide as a service's |

**Cost.** After an idle second, only 128 such calls of a shard start in the first round. The leader parses the accounts of each call with a session.

**Tests.** `TestBurstOfPlayersDepositsToLargeAccountsStaysNearTheMemoryLimit` and `TestPlayersWindowOpensForDepositsToAnotherShard` fail without the fix. `TestPlayersDepositsWaitOnlyForTheirOwnWindow` guards against the first option.
