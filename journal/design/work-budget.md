# A budget of visited rows

**Problem.** The leader sizes entries by bytes, but a request's cost is the rows that it visits. [A batch of 86 KB stopped a shard](../bugs/lease-commands-stall-shard.md), and [most kinds could hold it for seconds](../measurements/largest-requests.md).

**Design.** Package `work` has the cost of each kind of visit, and a meter. The economy charges it while it evaluates, and stops when it is exceeded. A book cannot stop halfway, so the market first walks what it would change.
`shard/work_budget.go` gives each command 8,192 free units, about 30 µs, plus what remains of 4 Mi units, about 16 ms. The leader has a second budget for the reads that it does not log.

- **A tick renews the budget, not an entry.** A leader has 12 to 64 entries in flight, so a budget for each would still allow 200 ms or more. It has only one tick in flight, so at most two budgets are ahead of a call,
  on a machine of any speed. The used part is therefore replicated state, in section 40.
- **A refused command takes the queue of large moves.** The gateway reserves its size on the leaders, and the reservation replaces the budget. That queue already had turns among credentials and a bound on what is in flight,
  so a legal request succeeds during another's flood, and the client sees no refusal unless it waits for half its timeout. `list_orders` does the same for its reads.
- **Rejections and waits are charged too**, since they cost as much.
- An entry also makes at most 48 settlements into its own shard. Before, it settled the whole backlog.

| Option, not built | Why not |
|---|---|
| Code 201 to the client | A flood takes each new budget first, so another credential's large request might never succeed |
| Defer the command inside the state machine | A book has no queue: splits, freezes and settlements rely on a handoff being decided in channel order |
| Estimate the cost on the leader | It would have to read the state off the apply queue, and a handoff arrives in a packet that cannot be reordered |

**Cost.** A request beyond the budget takes one refused attempt and one reservation for each of up to three sizes. A move of 65 to 512 items could not be refused before. The gateway allocates a sink for each order and read.
Before `finalize-upgrade` nothing is bounded.

**Wrong guesses.** The first costs were 16 units for a leased item and 4 for an examined row. A batch of rejected `fill_or_kill` orders then took 122 ms. Reads of 256 accounts were at first not charged, because their
size is in proportion to their cost, but they delayed others by 109 ms. `list_orders` seemed bounded by the gateway's response budget, and delayed them by 193 ms.

**Checks.** A quarter of the simulator's `ledger` seeds have 150 free units and a budget of 600, and resubmit a refused command through the real queue of large moves. 97 such seeds had 21,702 refusals, with equal digests on all replicas.
