# Runs of the first release on one machine

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

Its `peak` is now called `peak-uniform`. [one-machine-regression.md](one-machine-regression.md) has later runs.

The machine is a 32-core AMD EPYC guest with one virtual disk, whose host has other tenants. Three nodes with 12 shards
share 24 cores, and the bots have 8. Settings are the defaults, with TLS and fsync, built with `CGO_ENABLED=0`.

**A list gives every run of that command.** A run under 120 s has few checkpoints and compresses its faults. The checker and
the audit passed, with no unknown outcome, unless a row says otherwise. Runs marked † are from a second guest of the same size. On both, the host's CPU and
disk vary from minute to minute, and p99 follows them. Commands are arguments of `meridian bench`; *small* stands for
`--stored-scale 0`, which keeps all 3,000 instances and 400,000 online players but only one offline player for each.

## `peak`

With the default world of 200 million items. A node has about 8 GB resident, under its default limit of 8 GiB.

| Command | Committed/s | p50, ms | p99, ms | Worst window p99, ms | CPU, µs an action |
|---|---|---|---|---|---|
| `peak --with-operations` † | 59,979 | 7; 9; 7 | 12; 36; 12 | 48; 58; 15 | 127; 131; 132 |
| `peak --rate 240000` | 239,900 | 10 | 17 | 25 | 66 |
| `peak --rate 300000` | 299,883 | 13 | 42 | 113 | 56 |
| `peak --rate 300000` † | 299,880 | 15; 18; 15 | 47; 69; 125 | 126; 229; 251 | 58; 56; 56 |

The worst window is that of the slowest action type, or of the reads, in any 10 s. At 300,000/s about a quarter of the ledger's CPU is idle, and most seconds have a p99 of 17 to 45 ms.
The slow ones coincided with CPU steal of 2 to 9% in the one run with probes ([details](tail-at-300000.md)). With operations, the feed lagged by at most 272 ms, and the
slow seconds fell within the backup.

![Latency against offered load](../../docs/images/latency-against-load.svg)

## Speed targets

| Measure | Command | Result | Target | |
|---|---|---|---|---|
| Highest `peak` rate within 50 ms | the table above; `--find-max` was not run on 24 cores | 240,000/s, in one run. At 300,000/s the whole run's p99 passed in two of four runs, and the worst window in none | 300,000/s | missed |
| CPU at 300,000/s | the same | 56 µs an action | 70 µs | met, but not within 50 ms |
| 60,000/s on 8 cores | `peak --ledger-cpus 8-15 --bot-cpus 0-7` | p99 14.5 ms, worst window 23 ms; 89 µs; 4.3 GB a node | p99 15 ms, 4 GiB | missed in the worst window |
| One book | `hot-book --duration 30s` † | 150,000 sells/s, 95% matching; p99 25, 28 and 239 ms; worst window 44, 36 and 322 ms | 150,000/s within 50 ms | met in two of three runs |
| One wallet | `hot-wallet --duration 10s` | 100,000/s at p99 23 ms, worst window 30 ms | 100,000/s within 50 ms | met |
| Transfers on 12 cores | `transfers --ledger-cpus 8-19 --bot-cpus 0-7 --duration 20s` | 400,000/s at p99 31 ms, worst window 32 ms; 20 µs | 400,000/s within 50 ms | met |

## Against PostgreSQL

Both systems ran loot, trade, craft and market orders (40, 25, 15 and 20%) for a million players, on the same 12 cores and
disk, with three copies of the data. They alternated three times, 10 s a run. The ledger's command is
`four-actions --ledger-cpus 8-19 --bot-cpus 0-7 --duration 10s --rate 200000`, which is not its maximum. PostgreSQL 18.6 had a primary, two standbys, quorum commit and a
warm cache, and `pgbench` called one stored procedure for each action, with a lease check, a request ID and a history row.

| System | Actions/s | p99, ms | CPU, µs an action |
|---|---|---|---|
| Meridian | 200,000 | 27; 21; 27 | 47; 45; 46 |
| PostgreSQL, 40 clients | 9,344; 8,842; 9,327 | 43; 45; 43 | 741; 803; 732 |
| PostgreSQL, releasing a book's lock before the commit is durable; 96 clients | 12,201; 11,980; 12,559 | 20; 21; 20 | 758; 762; 693 |

With p99 within 50 ms, the ledger commits **21 times** as many actions as PostgreSQL's best run, at a sixteenth of
the CPU each. Against the weaker variant, whose readers can see a sale that is not durable, the ratio is 16.

The ledger's figures are from an earlier commit. The comparison is not exact. `pgbench` is closed loop without TLS, and the bots are open loop on 3,000 TLS connections. All of
PostgreSQL's orders are sells that match, while a third of the ledger's rest on the book. PostgreSQL was restarted for each alternation, with a warm-up of 4 s. On another
day it reached 11,623/s, which would make the ratio 17.

## Failures at 60,000 actions/s

One run each, with the *small* world, from the [independent check](final-check.md).

| Command | Result | Target | |
|---|---|---|---|
| `machine-loss` | Longest stall 240 ms; 130 ms for the kill. | 1 s; 300 ms after a kill | met |
| `rack-loss` | The players had their items back in 1.25 s. No other session was lost. Background p99 22 ms. | 3 s; 100 ms | met |
| `frozen-instance` | 826 stale attempts, none committed. The replacement had all items after 0.30 s. | none; 1 s | met |
| `market-crash` | All 25,000 sells/s committed. Settlement p99 55 ms, p99 of all actions 12 ms. | 250 ms; 50 ms | met |
| `quorum-loss`, during the outage | The lost shards committed nothing. The other actions committed, with p99 26 ms. | 99.9%; 50 ms | met |
| `quorum-loss`, after the return | Normal after 11.9 s, when the backlog had drained. New calls were normal after 2.9 s. | normal in 5 s | missed |
| `cluster-restart --duration 40s` | Every node was killed. The longest stall was 5.0 s, and all was normal after 7.6 s. Nothing acknowledged was lost. | no loss | met |
| `overload --rate 35000 --ledger-cpus 0-3 --bot-cpus 8-31` | Of 105,000 offered actions/s, 59,600 committed, and 49,700 in the worst second. Memory was level, and p99 was 39 ms a second later. | 80% of the maximum; normal in 5 s | met |

That maximum of 35,000/s is an estimate. [journal/design/overload.md](../design/overload.md) and [journal/design/metastable-overload.md](../design/metastable-overload.md) have runs at three times a measured one, on a quarter of the world.

`peak --duration 600s --skip-verification` on 12 cores, on an earlier commit, had no election, and its memory stayed within 2%.

## Distance from the roofline

[The manual](../../docs/performance.md#roofline) has the limits.

| Resource | Use | Distance |
|---|---|---|
| System calls | 1.1 to 1.3 writes a batch ([method](../design/client-protocol.md)) | near |
| Memory latency | 21 to 23 µs for applying an action, at a quarter of the size ([method](../design/apply-path.md)) | 1.4 times |
| Memory size | 4.2 GB resident under a limit of 4 GiB | 5 times |
| Disk | 1.3 kB written an action by the three nodes: 380 MB/s at 300,000/s | |
