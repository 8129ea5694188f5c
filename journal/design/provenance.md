# A cursor for provenance

**Problem.** A provenance returned whole transactions, fetched one at a time, and stopped at fixed counts. On 6646bba the tests of
`query/provenance_test.go` get 1,000 of 1,101 records of a stack, 2 of 5 of an item in a traded container, and 64 of the 100 origins of a
craft or a purchase with no sign of the rest.

| Option | Result |
|---|---|
| A position as the cursor | Each page would walk again from the item to find the ancestors: quadratic. |
| Depth first, with the stack as the cursor | Small, but not in serial order, and stacks that are split and merged repeatedly are listed exponentially often. |
| State on the node | Lost at a failover, and memory that a reader controls. |
| **The unfinished traces as the cursor** | Chosen, and the only one built. It grows with the open ancestors; beyond 1.5 MiB the request fails and names `omit_ancestors`. |

A trace is one item in one account, the search for one sell order, or an account's purchases. A search that finds nothing in 20,000
records moves its bound and goes on, so none gives up. The owners of an item on one shard share a listing, and a round loads up to 64
listings, including those that loaded records are about to link.

A page of 1,000 records, on three local nodes with six shards, through the Go SDK. Median of 5, on a 32-core guest that other jobs kept busy:

| Item | 6646bba | Now |
|---|---|---|
| 1,000 partial burns | 1,930 ms | 12 ms |
| 1,000 owners | 3,135 ms | 36 ms |
| 500 merges of minted stacks | 2,202 ms | 97 ms |
| An account's history page, for comparison | 6 ms | 8 ms |

Each ancestor costs a listing and a lookup of the transaction that minted it, which is the gap to a history page. `BenchmarkProvenancePage`
runs without a network, and so hides the old cost: 29 ms for the merges, against 21 ms now.

The tests also found that `get_item` looped until its timeout for an item that entered a container which moved in the same transaction. It took the
record's first departure for the last.
