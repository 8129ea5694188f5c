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
