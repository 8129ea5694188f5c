# Ordering transactions across shards

## Problem

About 40% of the game's actions touch two or more shards, a few accounts are very hot (corporation wallets, busy
locations, the most active players), and the failure of one shard must not stop the actions that do not need it.
The result has to be strictly serializable without trusting clocks.

## Options

Rounds are consensus rounds before the reply to a two-shard trade. This comparison is reasoned; the section
"Measured" says what has been built and timed.

| design | how it orders | rounds | what it costs here |
|---|---|---|---|
| Calvin | Every sequencer closes an epoch; every shard merges all sequencers' batches and executes in that order. | 2, plus the epoch wait | Each shard needs a batch from each sequencer in each epoch. One election stops every shard, a shard without a majority stops the game, and idle traffic grows with the square of the shard count. |
| YDB | Coordinators assign plan steps; mediators merge the coordinators' streams for the shards. | 3 to 4 | Removes the all-to-all traffic, but adds two more replicated roles on the data path, and a stalled coordinator still holds back the mediators' time. |
| Granola (Skeen's algorithm) | The transaction's own shards each propose a timestamp and the largest wins. | 3 | A fragment whose position is not final blocks the later ones. Granola blocks the whole repository behind it, and falls back to locking for transactions with votes. |
| Two-phase commit, last agent decides | Reserve on one shard, then let the next decide. No agreed order. | 2 if the other party's shard replies to the client, otherwise 3 | Opposing trades can wait for each other, so it needs wait-die or timeouts: aborts and retries exactly on the hot accounts. |

## Choice

Skeen's ordering, with three changes that remove its blocking:

- Queues are per account, not per shard, and deposits commute. An unsequenced fragment delays only the fragments that
  conflict with it, for two rounds, and that wait does not accumulate, because sequencing never waits for a vote.
- A voter leaves the queue and holds reservations instead. Amounts use the escrow test, so many debits of one wallet are
  in flight at once.
- A book decides last, which is the last-agent optimization in the one place where it cannot deadlock: a book holds nothing
  while it waits.

Nothing is global, so a dead shard hurts only the transactions that name it or wait for its reservations.

## Decisions made while building it

- **The whole command is the fragment.** Each participant gets the coordinator's bytes and evaluates its own legs. Cutting
  commands up would save bytes on a 256-account payout, but cost an encoding per participant on every trade.
- **Timeouts count logged ticks**, not the wall time in the entries, so a clock jump neither cancels every transaction nor
  expires every session. One tick counts at most 250 ms, so a leader that wakes from a pause does not either.
- **One barrier for all waiting reads of an account.** The first plan logged each blocked read as its own fragment. On a
  wallet with continuous deposits, the queue would alternate deposit, read, deposit, read, and each read would wait two
  rounds for the deposit before it: a few hundred reads a second, with an unbounded queue. Found by working through the
  `hot-wallet` workload on paper; never built.
- **A copy that joins a pending attempt is told "unavailable" if that attempt is fenced.** It may name a newer lease, and
  "stale lease" would be a wrong answer for it.
- **A different body under a pending request ID is "unavailable", not a conflict.** The pending attempt may be cancelled,
  after which a delayed copy of the refused body could commit.
- **Opening a session is stored under its request ID.** Remembering only the latest ID let a delayed copy of an older open
  replace the legitimate successor.
- **Settlements start on the 50 ms tick**, or at once after a full one. Starting one whenever a payable exists would make
  nearly every fill its own three-round transaction.
- **A split drains instead of moving pending transactions.** Moving them would mean splitting channel sequence numbers and
  re-addressing votes in flight. Draining costs a few rounds of refused cross-shard attempts on one shard.

## Measured

Two alternatives were built on a892147, the chosen design: Calvin's epochs in 56db3b1, and escrow first with the last
shard deciding in 7c0a6fe, where a 100 ms timeout breaks deadlocks. The commit after each removes it.

### One machine

All three ran at the same time on a 32-core guest, each on its own 8 ledger cores and 2 bot cores, with the core sets
rotated between three rounds. They shared the disk and the host's noise. The command was
`meridian bench WORKLOAD --scale 0.25 --stored-scale 0 --duration D --json`. Runs this short compress the faults to 2 s in
`machine-loss` and 5 s in `quorum-loss`. The checker passed every run. Times are in milliseconds, as the median of three
runs, with the worst in parentheses.

| workload | figure | Skeen (chosen) | Calvin | escrow first |
|---|---|---|---|---|
| `peak`, 25,000/s, 12 s | p50 | 10.7 (59) | 16.3 (121) | 8.9 (50) |
| | p99 | 22.8 (4,620) | 30.1 (7,832) | 21.9 (4,719) |
| | CPU µs an action | 248 | 255 | 249 |
| `hot-wallet`, 25,000/s, 10 s | p50 | 12.7 (19.8) | 12.4 and 18.0 | 5.7 (8.4) |
| | p99 | 58 (64) | 57 and 60 | 30 (42) |
| `market-crash`, 16 s | p50 | 8.6 (10.4) | 12.9 (15.6) | 7.7 (9.5) |
| | p99 | 17.8 (22.9) | 27.0 (29.3) | 15.8 (21.4) |
| | settlement p99 | 56 (57) | 59 (61) | 56 (57) |
| `machine-loss`, 24 s | longest stall | 585 (588) | 597 (666) | 593 (597) |
| | background p99 | 125 (383) | 582 (582) | 369 (389) |
| `quorum-loss`, 20 s | p50 | 15.2 (15.7) | 46 (48) | 13.2 (13.8) |
| | background p99 | 561 (578) | 5,997 (6,259) | 301 (659) |

The first round of `peak` coincided with heavy CPU steal, which saturated all three: they committed 24,990, 18,603 and
24,654 actions/s. One `hot-wallet` run of Calvin did not start, because two clusters chose the same port.

- **Calvin loses on `peak`, `market-crash` and both faults**, and ties on `hot-wallet`. Its median is 50% higher on
  `peak`, and a shard without a majority stops every shard for the whole outage, as predicted.
- **Escrow first has the lowest latency without faults.** The saved round takes 1 to 2 ms off the median of `peak`, and
  halves the latency of `hot-wallet`. It saves no CPU. Under faults its background p99 and Skeen's differ by less than
  the runs of one design do.
- These workloads do not show escrow first's cost: bots never use an item in two calls at once, and wallets are far
  from empty, so opposing transactions almost never wait for each other. Each one that does costs a 100 ms timeout and
  a retry.

### Separate machines

Each design had three 8-core machines with two nodes each, 12 shards, and one load machine. The designs ran at the same
time and changed machines between rounds. The command was `meridian bench WORKLOAD --scale 0.15 --stored-scale 0
--duration 20s --skip-verification`. One of three rounds did not start, so each cell has two runs, in milliseconds.

| workload | figure | Skeen (chosen) | Calvin | escrow first |
|---|---|---|---|---|
| `peak`, 9,000/s | p50 | 24, 27 | 36, 29 | 16, 32 |
| | p99 | 50, 53 | 67, 53 | 31, 73 |
| `hot-wallet`, 10,000/s | p50 | 53, 59 | 40, 35 | 16, 42 |
| | p99 | 118, 121 | 112, 104 | 74, 102 |
| `market-crash` | p99 | 57, 48 | 48, 50 | 91, 84 |
| `peak`, one node killed | p99 | 79, 60 | 183, 199 | 115, 97 |
| `peak`, two nodes killed for 7 s | p99 | 178, 7,504 | 215, 198 | 7,733, 175 |

The last row compares nothing: the two nodes shared a shard only in the runs with 7 s. The machines differ more than the
designs do, except that Calvin doubles the tail of a failover and Skeen is slowest on `hot-wallet`.

Escrow first then passed 200 simulator seeds and the checker's contended traffic, in which 24 callers fight over 10 accounts.
There it left 135 calls with an unknown outcome, against 45, in one run each.

### Verdict

Calvin is out. Between the other two it is close. Escrow first has the lower median and halves `hot-wallet`; it had the worse
tail in `market-crash` and in failovers on separate machines, saves no CPU, and turns contention into timeouts. Skeen's
order stays, because it is the one that has passed the full fault tests and it cannot deadlock. The gain worth taking from the
experiment is its reply before the last log entry, which would also fit orders, whose book decides last. [two-round-commit.md](two-round-commit.md) built that later.
