# Three failures whose logs were lost

A follower stopped in [the aged benchmark](../measurements/cost-by-age.md#runs-that-failed), a run of [`peak`](../design/regional-markets.md) ended with a node's stack dump, and a rolling upgrade test failed with an unknown message.
Each was repeated in loops that kept all logs, at load averages of 40 to 210 on 32 cores.

## A panic in the history

A history's apply queue queued the job that writes and removes a full page buffer, and only then added the next buffer. A task that was already running jobs could remove the full one first.
The list was then empty, and `EstimateTotalBytes`, which a node calls once a second, panicked with `index out of range [-1]`. The window includes an allocation, so a garbage collection widens it.
The fifth release has the same bug. It loses no data. The next buffer is now added first.

| Runs | Before the fix | After |
|---|---|---|
| `BenchmarkAged` | A node panicked at segment 15,367 of the only run | One run to 140 million actions and 175,895 segments passed |
| `peak --scale 0.05`, all orders in market 7, with `GOGC=10 GODEBUG=clobberfree=1,gccheckmark=1` | 3 of 59 panicked, during the import | 0 of 40 |
| `peak` and `market-crash` at `--scale 0.25`, all orders in market 7 | 0 of 21 | 0 of 12 |
| `TestSizeIsEstimatedWhileBuffersAreReplaced` | 19 of 20 on two cores, 4 of 20 on one | passes |

The original logs are gone, so it is an inference that both failures were this panic. It fits: a panic has no log level, so a search for warnings misses it, and the aged benchmark did not check its processes. It now does.
The race detector reported nothing in 15 runs, since every access holds the mutex. The simulator does not interleave tasks within a function.

Wrong guesses were the followers' wait during a collection, which is bounded, and the kernel's out-of-memory killer, whose count was 0.
Reading the code found a second window, which no run hit: `dropIndex` read its version before the confirmed manifest's page count, and a checkpoint between the two would have caused a nil dereference.

A local cluster reported a crash from its start only if that was `panic:`. It now also recognizes `fatal error:` and signals.

## The rolling upgrade tests

Of 42 plain runs, one failed because a file of Go's build cache was deleted during its build. So further runs stopped a random node with `SIGSTOP` for 0.1 to 1.2 s, every 1 to 4 s. The tests had three defects, and the product showed none.

| Defect | Evidence | Change |
|---|---|---|
| Six messages that list the nodes that are down were read once | In 1 of 12 runs, a stall of 0.6 s made `nodes [4] are down` into `nodes [2 4] are down` | The command is repeated until the same text appears, for at most 10 s. A `finalize-upgrade` that succeeds still fails the test at once |
| After a start that had to fail, any repeated poll of the status reported that exit | Found by reading. With a first poll that is forced to miss, the test failed | `Node.AcknowledgeExit` |
| A `FinalizeUpgrade` that timed out could commit after the paused node was resumed | Found by reading, and not reproduced | The test waits up to 15 s for that commit |

Afterwards 35 of 35 runs passed, most with stalls of 0.2 to 1.6 s every 0.3 to 1.5 s. Those had a limit of 2 minutes instead of 10 s. Which cause the lost failure had is unknown.

## The tests' limits were restored

The rolling upgrade tests briefly polled their messages for 10 s, and waited 15 s for a late `FinalizeUpgrade`. A review found that weaker, since a status that is wrong for less than that passed, so they read once again.
Only the acknowledgement of an expected exit remains. An injected stall of 0.6 s can thus fail them, as it did in 1 of 12 runs.

`TestRenewalsDoNotAbortLargeResponse` failed once under `-race` beside other stages. With six processes on each core, 32 of 576 cases failed, both at 1093685 and afterwards.
A failover after 200 ms of silence was blamed at first. That was wrong: the test's failover timeout is an hour. The test assumed that 64 KiB of its response arrive before a renewal's timeout of 1.5 s,
and the SDK also [closed a link whose transfer began during a dial](response-began-during-dial.md). That test and two conformance tests, whose 2 s included the start of .NET, [no longer depend on the machine's speed](sdk-tests-depended-on-speed.md).

## Every way in which a replica can stop

The panic above has been reproduced in both workloads, but the lost logs cannot confirm it. So a developer (a model) read every path on which a replica's work ends.

| Path | Result |
|---|---|
| A panic on any queue, worker or Pebble goroutine | Ends the process with its stack. Nothing calls `runtime.Goexit`, and a queue ends only when it is closed |
| The four `recover` calls of a node | One takes only a snapshot's read failure, and one turns an error of a merge's copy into a logged retry. Two take a panic only after a failure has been reported |
| `Runtime.Fatal`, from the log, the store, the history or the host | `Run` returns the error, and the process prints it and exits |
| Corruption, or damaged memory | Logs an error, and the replica is rebuilt |
| An error of the history's writes | Fails the server, and also the next checkpoint |
| An error of background work just as the open ends | **Was dropped** |
| A machine that hangs or waits for ever | **Logged nothing.** Only the status showed a replica that was catching up |

**The dropped error.** `shardserver.Open` read its first error, and only then marked itself open. An error between the two reached nobody, and the history wrote no more until the next checkpoint reported it.
One mutex now covers both. The window was a few instructions at a replica's start, so it does not explain a follower that stopped after hours.
With the old logic, `TestErrorAtTheEndOfAnOpenIsReportedOnce` failed in 5 of 5 runs, within 400 to 44,000 attempts.

**The silent hang.** A replica now logs a warning when it has applied none of its committed entries for a minute, and a line when it goes on: `TestFollowerLogsThatItsMachineHangs`.
It does not stop the node, because a full disk or an unreachable archive looks the same and ends by itself. No such hang is known. If the lost failure was one, its next occurrence leaves a line.
