# The Go examples failed after the documented catalog

**Found by** an independent tester (a model).

**Symptom.** After `catalog publish examples/catalog/catalog.json`, both examples got code 430, and the hauler published a version of its own. The game server also waited for ever if its book had other players' bids.

**Cause.** The catalog lacked the examples' types and markets. The game server assumed that its buyer fills its miner's order, and waited for that notification.

**Fix.** The catalog has them. The game server reads its order after the purchase, and waits only if some of the resting units have sold.

**Cost.** One more read in the example.

**Tests.** `TestOreIsHauledWithTheExampleCatalog` and `TestGameRunsWithTheExampleCatalogAndTheOrdersOfOthers` fail without the new catalog, and the second also without the read.
