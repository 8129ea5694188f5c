# A new catalog could block the delivery of a contract (open)

**Found by** an independent tester (a model).

**Symptom.** After a lower `max_stack`, a running job's delivery always got code 432, and its inputs were gone. After a courier's goods became non-transferable, the delivery got code 431, and the cancellation gave the collateral to the issuer.

**Cause.** The last step of both does what the catalog guards: a job mints each output as one stack, and a courier sends the package from an ordinary account.

**A fix of the job that was undone.** The SDKs read the catalog with each job, and split its outputs to `max_stack`. That made [reading a job wait for another shard and copy the catalog](job-read-needed-the-catalog.md).

**Still open.** A job whose output is above `max_stack` or no longer listed waits for a catalog that allows it. A package with bound goods can be delivered only by an operator, and an offer of bound goods can still be accepted.

These options were considered, and none was built:

| Option | Why not |
|---|---|
| Mint a job's outputs into the contract at its start | Earlier SDKs would mint them again, or return them in a cancellation, so it needs a new stored kind. Corrections find a job's outputs by the mints of `job_delivery` |
| Read the catalog only after code 432 | The builder of a delivery sends nothing and sees no result, so this needs a new call in each SDK, which games must adopt |
| Cache the catalog in the client, with a short timeout | Every client that reads a job would still download it, and a read would wait for that timeout while the catalog's shard is down |
| Keep a courier's goods in the escrow | The courier could no longer lose or steal them, which is the purpose of the collateral |
| Refund the collateral for an unopened package | The issuer would lose the goods instead |
| Let bound items enter an escrow | They could then leave it for any account |
| Let a sealed package pass in a delivery | This is the likely fix. The ledger must learn that the package came from that escrow, which needs a new rule under a new cluster version |
| Let any unopened container pass, which needs no new state | A container of bound loot from a wreck is unopened too, and could then be passed on for ever |
| Execute a contract's last step under the catalog of its previous step | This would cover jobs too. Each shard would have to keep old catalogs, and the courier's shard would need the escrow's vote before its own |

**Test.** `TestKnownIssueCatalogBlocksTheDeliveryOfAContract` shows the open cases and their remedies.
