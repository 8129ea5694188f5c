# One reader blocked the large queries of other credentials

**Found by** an independent tester (a model) of the clients.

**Symptom.** While a reader kept 300 `get_item` calls for a record of 20 MB in flight, a service's queries, retries and `resolve_request` for a record of 1.5 MB got code 203 after 5 s.

**Cause.** Each node had one FIFO queue for all queries and request ID lookups that need a record above 1 MiB.

**Fix.** Each credential has a queue for its queries and one for its lookups. They get time slices of 100 ms in round-robin order. With one query for each turn, a backlog of
expired queries would cost its credential a round each. Strict priority for lookups would let repeated retries starve all queries.

**Cost.** A backlog now yields to other credentials. A node still runs one large query at a time, so the lookup of a large record waits for one turn of each other busy queue.

**Test.** `TestLargeQueriesWaitForOneTimeSliceOfAnotherBacklog` waited 50 s of simulated time before the fix, and waits 168 ms. On real processes the service's 8 calls that had timed out took at most 0.21 s.
