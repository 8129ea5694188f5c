# Reading a job waited for the catalog's shard, and copied the catalog

**Found by** an independent tester (a model), in a change that was never released.

**Symptom.** While the catalog's shard had no majority, reading a job on healthy shards failed in Go, and took 30 s in C++ and C#. With a catalog of 40,000 rules, 200 reads took 408 to 989 MiB, against 19 MiB with the released Go SDK.

**Cause.** To [deliver a job after a lower `max_stack`](catalog-stranded-contracts.md), each SDK sent `get_catalog` with every read of a job that has an output of several units. It retried that for the whole timeout, and each contract kept all rules.

**Fix.** The change was undone in all three SDKs, so a contract's read needs only its escrow again. The earlier bug was later fixed in the ledger.

**Test.** The conformance test `TestReadOfAJobNeedsOnlyItsEscrow` fails with that change in each SDK.
