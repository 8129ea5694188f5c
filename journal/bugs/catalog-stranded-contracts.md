# A new catalog could block the delivery of a contract

**Found by** an independent tester (a model).

**Symptom.** After a lower `max_stack`, a running job's delivery always got code 432, and its inputs were gone. After a courier's goods became non-transferable, the delivery got code 431, and the cancellation gave the collateral to the issuer.

**Cause.** The last step of both does what the catalog guards: a job mints each output as one stack, and a courier sends the package from an ordinary account.

**A fix of the job that was undone.** The SDKs read the catalog with each job, and split its outputs to `max_stack`. That made [reading a job wait for another shard and copy the catalog](job-read-needed-the-catalog.md).

**Fix.** The step at which the player pays stores an [exemption](../../docs/catalog.md#contracts) on one item, in cluster version 8. A job's start checks its outputs against the catalog, so that a job which the
present catalog forbids no longer burns its inputs, and stores them on the contract. An acceptance stores the contract's ID on the package. The exemption is the attributes of the item's entry for its contents version, so the existing code
ends it when the contents change or the item leaves. The ledger knows the steps by their kinds, which all three SDKs and their earlier releases send, so no builder changed.

- **Forged steps.** A forged job mints only what the catalog allowed at its start. A forged package gains nothing: the instance could have left the goods in the escrow, which it must be allowed to draw on in both steps.
  An independent tester (a model) noted that a start is not charged for its outputs, so an instance can register more than its quota would have let it mint before a stricter catalog. Each delivery is still within its sender's scope and quota.
  Charging the start too was rejected: it would count each job twice, and refuse the starts of a game whose service delivers the jobs. `TestLimitJobStartsWithOutputsThatItsSenderCannotMint` shows it.
  A delivery's move must be its first operation, since an earlier one could fill the package, and the package must be one unit, since a merge into it changes no contents.
- **Only the contract's shard knows a job's exemption**, so it checks the delivery's mints for the other shards. Shards switch versions at different times. With a rule by each shard's own entry, a new shard would have left that check to an old one, which does not make it.
  So the coordinator sets a flag in the command, and the others follow that.

**Cost.** A job's start decodes its JSON once, or twice with a catalog, on the escrow's shard: it took 9 to 15 µs, or 12 to 17, against 4 to 8 for the same mint under another kind, in three runs on a busy machine. The ledger now depends on four kinds and on `Terms.Outputs`.

**Still open.** A job that was started, or a package that was accepted, before the switch has no exemption. Nothing stored tells it from a forged one.

These options were rejected:

| Option | Why not |
|---|---|
| Mint a job's outputs into the contract at its start | Earlier SDKs would mint them again, or return them in a cancellation, so it needs a new stored kind. Corrections find a job's outputs by the mints of `job_delivery` |
| Read the catalog only after code 432 | The builder of a delivery sends nothing and sees no result, so this needs a new call in each SDK, which games must adopt |
| Cache the catalog in the client, with a short timeout | Every client that reads a job would still download it, and a read would wait for that timeout while the catalog's shard is down |
| Keep a courier's goods in the escrow | The courier could no longer lose or steal them, which is the purpose of the collateral |
| Refund the collateral for an unopened package | The issuer would lose the goods instead |
| Let bound items enter an escrow | They could then leave it for any account |
| Split a delivery's mints to `max_stack`, as a settlement does | It would not help a type that is no longer listed, or an output of over 1,000 stacks |
| Trust the terms in any item's attributes, and guard each write of such terms | It would cover the jobs from before the switch, and with them any that were forged then |
| Let any unopened container pass, which needs no new state | A container of bound loot from a wreck is unopened too, and could then be passed on for ever |
| Execute a contract's last step under the catalog of its previous step | This would cover jobs too. Each shard would have to keep old catalogs, and the courier's shard would need the escrow's vote before its own |

**Tests.** `TestStricterCatalogStrandsNoContract` and `TestRestoreKeepsTheExemptionsOfContracts` on real nodes. `TestJobMintsExactlyTheOutputsThatItsStartAllowed`, `TestCourierDeliversOnlyTheUnchangedPackageOfItsContract` and `TestPackageFromALeasedAccountHasNoExemption` forge steps,
and `TestShardsOfAJobAgreeAcrossEntryVersions` crosses the switch. A quarter of the simulator's seeds have contracts, which the checker judges. Of 150 such seeds none failed, and it catches two planted bugs.
The conformance tests require the same requests of all three SDKs. `TestKnownIssueCatalogBlocksAContractFromBeforeTheUpgrade` shows what remains.
