# A busy wallet that is nearly empty

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

With 14,400 payments/s into one wallet and 400 debits/s of most of its balance, the debits' p99 was 150 ms on 24 cores and 24 s on 7, with cores idle.

A debit that the balance covers only if pending transactions end in a certain way waits for them, about two consensus rounds. It then
reserved its amount for two more rounds, which made the next debit uncertain. Handed-off payments refilled the wallet meanwhile, so the queue's debits were
granted one by one instead of being rejected. The account served one debit in two rounds: below 500/s as soon as a round takes over 1 ms.
Each barrier of a read, and each three-party payment, waited in the same queue.

## Options

| Option | |
|---|---|
| Reject an uncertain debit at once | Wrong: a pending credit may have been acknowledged by its coordinator already. |
| Order the rejection before the credits that voted after the debit arrived | Not built. It needs balances at past timestamps. |
| Let deposits vote before they are sequenced | Not built. It deadlocks when two contended wallets pay each other. |
| Take the ordered protocol whenever the account has a queue | Not built. Each ordered transaction is itself queued for two rounds, so a busy actor would never return to handoffs. |
| **The contended account votes last, and fragments that end when they vote overtake** | Chosen. `shard/contention.go` has the rules. |

## Measured

`TestWaitsOnDrainedWalletDoNotAccumulate` runs 150 rounds in lockstep, each with 100 payments and 5 debits. The table has the most rounds that a debit took.
Under the former rules, which entries of version 2 keep, the number grows with the length of the run, and the test fails.

| the debit's actor | three-party payments | former rules | the coordinator votes last; overtaking | also: the declining shard votes last |
|---|---|---|---|---|
| the wallet | none | 89 | 4 | 4 |
| | 10% | 97 | 5 | 5 |
| | all | 114 | 8 | 8 |
| the payee | none | 3 | 3 | 3 |
| | 10% | 47 | 35 | 7 |
| | all | 80 | 75 | 8 |

Barriers went from up to 84 rounds to 6, and three-party payments from 115 to 9; they take 5 without contention.

`contended` with the wallet's streams at full rate and the rest at a tenth, on 8 cores of a machine with a load average of 80 on 32 cores, alternating, 8 s each:
the debits' p50 and p99 were 284 and 1,114 ms, then 17 and 49 ms with the former rules, and 20 and 230 ms, then 24 and 52 ms with the new ones. The other types varied as much, so
these runs show only that debits no longer fall behind them. The CPU for an action was 125 and 143 µs against 142 and 140.

With `--round-trip 10ms`, 2,000 payments/s and 500 debits/s, and then twice that; all four runs at once under a load average of 180, 10 s each, with the checker passing. Times are p50 and p99 in ms.

| | debits, former rules | debits, new rules | trades, former rules | trades, new rules |
|---|---|---|---|---|
| 500 debits/s | 376; 901 | 264; 614 | 163; 462 | 162; 419 |
| 1,000 debits/s | 483; 7,241 | 282; 684 | 167; 1,163 | 167; 462 |

The whole of `contended` on 8 cores that other programs also used committed 81,000 actions/s at 76 µs each, with a p99 of 2.4 s for most types and 0.5 s for the debits.
That measures the shared cores; the limit of 50 ms needs a quiet machine.

## On a quiet host

`contended --stored-scale 0 --duration 30s` on 8 cores, two clusters at a time, one run each and no checker. Times are in ms. **No variant meets 50 ms.**

| Variant | Committed/s | p50 | Worst window | Highest p99 of a second: in the first 5; in the other 25 | `pay_two`, p50 |
|---|---|---|---|---|---|
| Default | 81,700 | 17 | 1,057 | 823; 87 | 34 |
| Rounds at most 1 ms apart instead of 3, beside it | 81,650 | 15 | 803 | 602; 52 | 30 |
| 3 processors for each node instead of 4 | 81,648 | 13 | 348 | 241; 80 | 26 |
| The one-round commit, beside it | 81,645 | 13 | 131 | 77; 48 | 26 |
| Twice the payments and debits | 101,656 | 16 | 216 | 179; 48 | 29 |
| Twice every rate, 163,000/s, beside it | 146,246 | 295 | 28,574 | 30,408; 26,869 | |

The pairs ran in this order on a new guest, and each pair was faster than the one before, so only rows of one pair are comparable.

- The worst window is the first. Its first four seconds follow the import of 51 million items. In a profile of those seconds, checkpoints took 10% of the CPU and system calls 30%, against 3% and 23% later.
  That profile came from a build with [a fault in its deltas](../measurements/saturation.md#causes), so it only suggests the cause.
- Afterwards the ledger uses 6 to 6.9 of its 8 cores, and most seconds have a p99 of 25 to 45 ms over all types. `pay_two` takes at least five rounds, so its median is twice that of the
  others. It and `drain_balance` were the slowest types in every run at the usual rate.
- Twice the wallet's load changes little. Twice of everything is beyond the 8 cores: the throughput holds, 4,000 calls stayed unanswered, and the slowest 1% waited until the run ended.

### The first seconds

They follow the logins, not the import. 400,000 logins in a few seconds take all shards to their limit of changed rows together, so 24 to 33 of the 36 replicas begin a checkpoint in the second before the load.
A checkpoint doubles its speed every second, so two seconds later they all compete with the players. Followers that exceed their limit also write theirs in one step, of up to 235 ms.

Runs of 10 s, two clusters at a time, without the checker. The second group ran on a slower host. Times are in ms. **No variant meets 50 ms, and none is adopted yet.**

| Attempt | Worst window | p99 of seconds 1 to 4 | Of seconds 5 to 10 |
|---|---|---|---|
| None | 422; 309 | 138, 184, 268, 274; 96, 94, 165, 231 | 32 to 56 |
| Keep deltas on for 10 s after a shortage of CPU, and do not populate the heap | 362 | 185, 167, 231, 214 | 31 to 39 |
| Keep deltas on, and start them after two saturated samples | 365 | 86, 87, 195, 221 | 28 to 41 |
| Keep deltas on, and pace no checkpoint while a processor is idle | 159 | 67, 76, 109, 34 | 29 to 32 |
| Keep deltas on, and double every checkpoint's speed every 8 s | 117 | 81, 41, 42, 45 | 34 to 53 |
| Second group: none | 436; 397 | 93, 207, 324, 202; 98, 240, 276, 220 | 39 to 82 |
| Double every 8 s only if the memory limit requested the checkpoint | 172; 173 | 94, 58, 58, 46; 99, 70, 72, 141 | 48 to 120 |
| The same, and do not pace it while a processor is idle | 138; 174 | 75, 89, 52, 55; 71, 69, 80, 78 | 44 to 97 |

The bottleneck is CPU: the load leaves about one of the 8 cores, and the logins' rows must be written, either in a burst or over the following seconds.

There is a second cause on a host that steals CPU time. A node that has never measured a short round trip stops its deltas in the pause after the logins, and needs two seconds to resume them.
The first pair on a new guest had worst windows of 1,212 ms with that and 291 ms without. It did not occur in the later runs, so the two attempts on deltas had nothing to gain there.

## What it costs

- A declined handoff takes six rounds instead of five.
- Transactions of one actor that are in flight together change their order more often. None was ever promised.
- A transaction on three or more shards that debits a contended wallet other than its actor's still reserves it.

## Splits

A split under contention with link delays of up to 40 ms took 32 to 225 s. The shard gave up its drain after 300 ms, which is five rounds at that delay, and
the attempts backed off to 16 s apart. It now gives up only if a reservation waits for a silent shard, or after 2.3 s, by when every attempt was decided or cancelled.
Cancelling the pending attempts at the start was not built: their retries would be refused until the split anyway.

Splits in a row at `--round-trip 40ms`, with the checker passing:

| load | former rules | rules for contention | also the new drain |
|---|---|---|---|
| `contended --scale 0.02`, 10 debits/s | 1.0 to 4.3 s | 1.1 to 4.2 s | 1.0 to 1.6 s |
| 1,000 payments/s and 250 debits/s | the second split had not ended after 39 s | | 1.1 to 1.4 s |

Twelve later splits in a row, under `contended --scale 0.02` on a quiet host, took 1.1 to 1.3 s each, and the checker passed.

`TestSplitOutwaitsSlowRoundsButNotASilentShard` fails with the fixed timeout.
