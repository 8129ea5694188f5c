# A one-node ledger for a game's tests

**Problem.** A game's test of a 24-hour job could not move the ledger's time, and `meridian dev` starts three processes on fixed ports and keeps their data.

| option | verdict |
|---|---|
| A fake ledger in each SDK | Not built. It would repeat every rule in three languages, and drift. |
| The simulator's cluster behind a gateway | Not built. Its virtual time would have to be driven by real sockets, and the backup, the console and the metrics are wired to a process. |
| `dev --replicas 1` | Rejected. A sole voter that restarts from an old disk forks without noticing, which is why formation no longer has one. A flag would invite it into production. |
| A command of its own that runs a real node once, in a temporary directory (chosen) | The same code as a cluster. The settings mark the data, so `meridian node` refuses it, and joins are refused. |

**The clock** is an offset on the process's wall time, which the cluster's time adopts at once instead of slewing. It keeps running. A frozen clock would make timestamps repeatable, but the feed's and the
notifications' progress follow the time, so both would have needed a second path. Monotonic time is unchanged: advancing it would expire every session of the test, and time out calls in flight.

**Start time.** The first version never served: the reconciler refuses to create a topology group with one voter, as a guard against the directories of early releases. The second took 2.08 s and then refused all streams,
because a node trusts its list of revocations only after another node has answered, and is ready only with a connection to a peer. With those three exceptions, and the topology's tick at 20 ms in place of 100,
it serves after 0.29 to 0.32 s and stops in 0.03 s (six runs at a load average of 25).
