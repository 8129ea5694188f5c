# Two consensus rounds for a transaction on two shards

## Problem

At 250,000 actions/s, 18 to 25% of the trades, kills, orders and transfers took over 40 ms, against 1 to 2% of the actions on one shard. All the slow types
needed three consensus rounds, each with about eleven handoffs between goroutines. The limit on p99 applies to each type, so a shorter path for only some of them would gain nothing.
[latency.md](../measurements/latency.md) had shown that shorter waits inside a round cost as much CPU as they save time.

[ordering.md](ordering.md) rejected "escrow first" because opposing transactions deadlock until a timeout. Payments then got a variant that declines instead of waiting
([overload.md](overload.md)), but still replied after the third round.

## Options

| Option | |
|---|---|
| The leader executes an entry while it replicates | Not built. It saves only the execution, 0.7 ms of a round of 7, and needs an undo. |
| The coordinator votes early and also keeps its position in the queue, so that a conflict costs no extra round | Not built. It still blocks later transactions of the account for two rounds, and a fragment would be both queued and reserved. |
| The deciding shard replies to the gateway | Not built. It saves one hop, but the caller's address would become replicated state. |
| **Hand off every transaction on two shards, decline on a conflict, and reply when the outcome arrives** (a6a0fb6) | Chosen. |

## Why the early reply is safe

The deciding shard sends its outcome only after its entry has committed, and the outcome stays in its replicated outbox until the coordinator has logged it.
The coordinator's reservation committed a round earlier, and it cannot cancel. So the result is final, whoever leads later. Until the coordinator applies it,
reads of what it holds wait, a retry joins the attempt, and so does `resolve_request`. That was already required, because another client could read the deciding shard.

An order needs the ID of the stack that it receives. The coordinator now assigns one before each handoff to a book, and most are never used.

## Measured

One run of `peak` at 60,000/s on 8 cores chose the protocol at random every 500 ms, through the version of its entries. With the earlier protocol, trades took
38% longer on average (standard error 6%), the slowest of each 100 ms took 39% longer, and the CPU was 1.8% higher.

Alternating on a guest with steady CPU, without the checker. The later commit also has the changes of [tail-at-300000.md](../measurements/tail-at-300000.md).

| p99, ms (worst window and type) | 29ca756 | 9bde836 |
|---|---|---|
| `peak`, small world, 8 cores, 30 s | 25 (28); 27 (44); 16 (19) | 13 (16); 12 (16); 11 (12) |
| `transfers`, 12 cores, 20 s | 37 (44); 53 (64); 31 (31) | 23 (24); 26 (26); 25 (26) |
| `hot-wallet`, 10 s | 21 (27); 21 (29); 20 (27) | 17 (24); 15 (22); 113 (137) |

The last run had two slow seconds of unknown cause.

## What it costs

- A transaction that meets a conflicting reservation takes five rounds instead of three.
- A transaction for a shard that has just failed cannot be cancelled, and holds the actor's items until that shard returns. Before, a failed coordinator held the other party's
  in the same way. To bound their number, handoffs to accounts stop after 150 ms without an acknowledgement; payments used to go on for 500 ms.
- The outcome carries the response, so the coordinator's log holds it too.
- A replay must repeat the first execution, so entries have version 2, and those of version 1 keep their rules.

## Tests

Seven tests of the ordered protocol failed, because their transactions were now handed off. They keep their assertions and run entries of version 1. The
[independent check](../measurements/final-check.md) named four that had no counterpart for a handoff, and `handoff_test.go` now has those. The last two were added after that check.
