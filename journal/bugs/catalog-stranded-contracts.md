# A new catalog could block the delivery of a contract (partly open)

**Found by** an independent tester (a model).

**Symptom.** After a lower `max_stack`, a running job's delivery always got code 432, and its inputs were gone. After a courier's goods became non-transferable, the delivery got code 431, and the cancellation gave the collateral to the issuer.

**Cause.** The last step of both does what the catalog guards: a job mints each output as one stack, and a courier sends the package from an ordinary account.

**Fix of the job.** Reading a job with an output of several units also reads the catalog, and the delivery splits the outputs to `max_stack`. That needs no new format, so it also serves jobs that are already running.

**Cost.** One `get_catalog` for each such read, with up to 1 MiB. Its time was not measured. If it fails, the outputs stay whole.

**Still open.** A job whose output is no longer listed, or would need more than 1,000 operations, waits for a catalog that allows it. A package with bound goods can be delivered only by an operator, and an offer of bound goods can still be accepted.

These options were considered, and none was built:

| Option | Why not |
|---|---|
| Mint a job's outputs into the contract at its start | Earlier SDKs would mint them again, or return them in a cancellation, so it needs a new stored kind. Corrections find a job's outputs by the mints of `job_delivery` |
| Keep a courier's goods in the escrow | The courier could no longer lose or steal them, which is the purpose of the collateral |
| Refund the collateral for an unopened package | The issuer would lose the goods instead |
| Let bound items enter an escrow | They could then leave it for any account |
| Let a sealed package pass in a delivery | This is the likely fix. The ledger must learn that the package came from that escrow, which needs a new rule under a new cluster version |

**Tests.** `TestJobIsDeliveredAfterALowerMaxStack` fails without the fix, and the conformance test `TestCluster/healthy/contracts` compares the three SDKs' deliveries.
`TestKnownIssueCatalogBlocksTheDeliveryOfAContract` shows the open cases and their remedies.
