# Figures that the manual had before the seventh release

[The published runs](published-runs.md) replaced them. They are of the second release (a3c38c8), except where a section names another build. The workloads ran with `--stored-scale 0` on a
32-core AMD EPYC guest, and each figure is the worse of two runs. In that release followers did not execute entries, which took about a fifth less CPU.

## The latest builds

Each figure is the worst of three runs of 6efee245.

| Run | Committed/s | p50, ms | Worst window, ms | CPU, µs an action | Target of 50 ms |
|---|---|---|---|---|---|
| [`peak --rate 240000 --duration 20s --skip-verification`](cpu-per-action.md#on-the-quiet-machine) | 239,100 | 15 | 178 | 78 | met in two runs |
| [`peak` during an upgrade from 1093685, its rollback and a second upgrade](../design/rolling-upgrades.md#a-real-upgrade-at-the-games-load) | 60,000 | 10 | 198 | | met in one run |

The next are of the fourth release (3ff4562), also the worst of three runs. [The journal](cost-of-the-replacements.md) has all of them, beside the previous release's.

| Command | Committed/s | p50, ms | Worst window, ms | CPU, µs an action | Target of 50 ms |
|---|---|---|---|---|---|
| `peak --duration 30s` | 59,900 | 7 | 39 | 157 | met |
| `rolling-restart --duration 60s` | 59,900 | 9 | 25 | | met |
| `peak --with-notifications --duration 30s` | 60,000 | 7 | 15, and 71 for notifications | | met |

## Throughput and latency

The worst window is the p99 of the slowest action type, or of the reads, in any 10 s. Its target is 50 ms.

| Command | Committed/s | p50, ms | p99, ms | Worst window, ms | CPU, µs an action | Target |
|---|---|---|---|---|---|---|
| `peak --rate 240000 --duration 40s` | 239,900 | 12 | 32 | 45 | 65 | met |
| `peak-uniform --rate 300000 --duration 40s` | 299,900 | 14 | 36 | 54 | 61 | met in one of the two runs |
| `peak --with-operations --duration 30s`, one run | 60,000 | 7 | 12 | 14 | 125 | met |
| `contended --ledger-cpus 8-15 --bot-cpus 0-7 --duration 30s` | 81,800 | 9 | 44 | 126 | 74 | missed; `pay_two` and `drain_balance` are the slowest |

At 240,000/s and above, a node has 7.6 GB resident, under its default limit of 8 GiB. With operations, the feed lagged by at most 104 ms. That run was too short to archive history.

## Failures at 60,000 actions/s

A *stall* is a time in which a shard with waiting requests commits nothing. A *wait* is that of a single call, with its retries.

| Command | Result | Target | |
|---|---|---|---|
| `machine-loss --duration 40s`, a paused or cut-off node | Longest stall 280 ms; longest wait 660 ms | a stall of 350 ms | met |
| The same, a killed node | p99 59 ms while it was down; longest wait 260 ms | a stall of 50 ms | not measured separately |
| `quorum-loss --duration 40s`, during the outage of 10 s | The other shards' actions committed, with p99 31 ms | 50 ms | met |
| The same, after the return | New calls were normal after 2.6 s, and all calls after 3.6 s | 3 s | met for new calls only |
| `slow-node --duration 50s --skip-verification` | From 2 s into each of the three faults, p99 22 to 25 ms; 21 to 25 ms before them | twice the healthy p99 | met |
| `gray-failures --duration 50s` | Longest wait 1.2 s; no session lost | 2 s; none | met |

## Overload

Three nodes on 3 cores, which sustain about 55,000 actions/s of `peak-uniform --scale 0.15`, were offered 165,000/s for 12 s. The phases and the timeout of 1 s
were those of `overload`, and each node had `--memory-limit 1536MiB`. They committed 59,400/s, and 48,100 in the worst second. One second after the flood, p99 was 46 ms.

## Path costs

The figures are from 8 cores of a shared AMD EPYC guest, which also ran the client, with all files in the page cache.
Times are medians of five samples, or of three for the operations, and include the client's encoding and decoding. The background columns are the worse of the two
interfaces; their p99 is about 4 ms on an idle cluster. Runs on this guest differ by up to three times.

### Requests

All times are in milliseconds. A cold account is in no replica's memory.

| Path | Size | SDK | HTTP | Background p99 | Background maximum |
|---|---|---|---|---|---|
| Cold checkout of all items | 60 items | 1.4 | 2.7 | 4 | 4 |
| | 8,000 | 1.7 | 2.9 | 4 | 4 |
| | 80,000 | 1.8 | 2.7 | 4 | 4 |
| Checkout of named items | 800 items | 2.6 | 5.7 | 4 | 4 |
| | 8,000 | 6.2 | 17 | 8 | 8 |
| | 80,000 | 37 | 130 | 25 | 47 |
| Mint into a cold account | 60 items | 1.9 | 2.9 | 4 | 5 |
| | 100,000 | 2.0 | 2.8 | 4 | 4 |
| | 1,000,000 | 1.8 | 2.6 | 3 | 4 |
| List a cold account, 1,000 items a page | 60 items | 1.0 | 2.1 | 4 | 4 |
| | 8,000 | 13 | 70 | 5 | 7 |
| | 100,000 | 445 | 908 | 15 | 24 |
| | 1,000,000 | 1,942 | 8,527 | 8 | 44 |
| Move a container to another shard | 200 items | 2.6 | 3.3 | 3 | 4 |
| | 2,000 | 5.3 | 6.9 | 4 | 5 |
| | 20,000 | 27 | 26 | 15 | 20 |
| Payout | 2 accounts | 2.3 | 4.0 | 19 | 26 |
| | 26 | 7.1 | 7.5 | 4 | 4 |
| | 256 | 7.5 | 12 | 4 | 6 |
| Order that sweeps a book; background callers until it is settled | 200 fills | 2.4 | 4.5 | 62 | 74 |
| | 2,000 | 5.6 | 5.6 | 11 | 25 |
| | 20,000 | 19 | 22 | 11 | 35 |
| Cancel all orders | 200 orders | 2.8 | 4.4 | 4 | 4 |
| | 2,000 | 3.9 | 5.2 | 4 | 4 |
| | 20,000 | 14 | 14 | 11 | 15 |
| List open orders, 20,000 a page | 2,000 orders | 2.8 | 15 | 4 | 4 |
| | 20,000 | 17 | 140 | 56 | 64 |
| | 200,000 | 212 | 1,225 | 8 | 21 |
| Newest 50 records of an account's history | 2,000 records | 1.0 | 3.5 | 4 | 4 |
| | 200,000 | 1.3 | 3.3 | 4 | 4 |
| Page of 50 near its start | 2,000 records | 1.6 | 3.5 | 4 | 4 |
| | 200,000 | 3.9 | 6.2 | 4 | 6 |
| Page of 1,000 at its start | 2,000 records | 4.6 | 32 | 4 | 4 |
| | 200,000 | 6.9 | 36 | 4 | 4 |
| Page of a kind that it lacks, which examines up to 20,000 records | 2,000 records | 3.0 | 3.9 | 12 | 12 |
| | 200,000 | 24 | 25 | 3 | 4 |

A move of 20,000 items, the limit, is atomic, so it holds each of its two shards for its whole execution.
The two background values above 50 ms, for 200 fills and for 20,000 listed orders, each come from the HTTP series alone and did not recur on 16 cores.
A game that needs a firm bound should move at most a few thousand items in one transaction.

JSON adds 5 to 7 µs for each item or order in a response, so large listings belong on the SDK or gRPC.

### Draws on one wallet

```sh
go test ./internal/bench/pathcost -run '^$' -bench SharedWalletDraws -benchtime 1x   # about a minute
```

16 instances, each with its own connection and session, repair their players' ships at the expense of one [shared account](../../docs/api.md#shared-accounts). They send
a batch every 50 ms for 10 s, open loop, and a latency counts from the scheduled start of its tick. Each row is one run on 32 shared cores, with other load and without background callers.

| The price is | Shards | Draws a second | Median, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|---|
| Burned | up to 2 | 10,000 | 5.1 | 11 | 30 |
| Paid to the location | up to 3 | 10,000 | 9.4 | 14 | 23 |
| Burned | up to 2 | 40,000 | 6.4 | 15 | 36 |
| Paid to the location | up to 3 | 40,000 | 14 | 32 | 44 |

### Operations

The accounts have 50 items each. The import is a single sample.

| Path | Size | Seconds | Background p99, ms | Background maximum, ms |
|---|---|---|---|---|
| Import, paced for the background callers | 5 million items | 4.4 | 7 | 14 |
| | 50 million | 60 | 13 | 38 |
| Audit | 5 million items | 0.2 | 9 | 11 |
| | 50 million | 1.9 | 7 | 16 |
| Backup, at the default 64 MiB/s | 5 million items | 1.5 | 6 | 19 |
| | 50 million | 15 | 6 | 20 |
| Restart of a killed node, until it has its leaders back | 5 million items | 0.2 | 12 | 17 |
| | 50 million | 0.2 | 12 | 18 |
| The same, right after a burst of actions | 100,000 actions | 0.2 | 16 | 21 |
| | 1 million | 3.0 | 14 | 44 |
| Rebuild of a node from an empty disk | 5 million items | 2.7 | 8 | 39 |
| | 50 million | 5.3 | 14 | 46 |

Without players an import is not paced: `meridian bench` loads 50 million items in 30 s on six of these cores. A restart
replays the log since each shard's last checkpoint, which is at most 60 s or 160 MiB old.
