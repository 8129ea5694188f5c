# Bounding results, not only requests

## Problem

Every queue counted calls and request bytes. A review of the limits at their maxima found four places where a small request makes a large result. The simulator and the workloads use small accounts, so they reached none. Each has a test that failed before its fix.

| Input | Before | Now |
|---|---|---|
| A burst of reads of several accounts. One of about 400 bytes can ask for 20 MiB, and an entry holds up to 2,048 calls. | Every replica built all the views, and would again when it replayed the log after running out of memory. In the test, all 98 reads of 1 MiB in one entry were built. | A shard refuses a read with code 201 once the entry has made 32 MiB of views, undecided reads hold as much, or the outbox to its coordinator is full. |
| A burst of reads of one account, 1 MiB each, up to 16,384 in one confirmation. | The leader encoded all of them into one buffer, and kept that buffer. | It refuses reads once the buffer holds 32 MiB, and frees a buffer above 4 MiB. |
| A read of an account with millions of wallets. Their number has no limit, and an instance may mint into any account. | A vote above 64 MiB fits no frame. It would stay at the head of its channel for ever, and stop all transactions between the two shards. | The participant rejects the read with code 415 above 32 MiB. |
| A move of a large container in a transaction with many shards. | Each participant's commit message carried all other votes: up to 20 MiB times the number of shards, on each replica of the coordinator. In the test, 1,047,050 bytes went to a shard that only received money. | A participant gets only the items that arrive in its accounts, so all messages together hold at most 20,000 items. |

## Options

- **Charging each read its largest possible result at admission** needs no replicated rule. But an ordinary inventory read would be charged 1 MiB for about 1 kB, and wallets have no largest size.
- **Counting the bytes that were made** (chosen) costs ordinary reads nothing. The counts decide votes, so they must be equal on all replicas: one restarts at each entry, and the other is rebuilt from the reserved plans of a checkpoint. Small reads are refused along with large ones while the budget is used up, and the SDK retries them.
- **Splitting a message into several packets** would remove the frame limit, but not the log entry that holds it.

## What was not a problem

A container of 20,000 items with 1 KiB of random attributes each moved across three shards of a local cluster in about 0.2 s (two moves, one run), and its record of 21.7 MB came back through `get_transaction`, `list_history` and `get_provenance`. History cursors at the extremes of `int64` caused no error. A feed's position never reaches a shard's clock: the feed advances shards only to clocks that other shards reported.

## Remaining

Each participant may vote with 20,000 items before the coordinator rejects their sum. That is bounded by the items that really exist in those accounts.
