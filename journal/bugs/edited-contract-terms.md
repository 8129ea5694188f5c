# Edited terms delivered a job early

**How it showed.** `NewJobDelivery` with an edited `Terms.FinishTime` delivered a job of 24 hours at once. Prices, rewards, deadlines and outputs could be edited in the same way.

**Cause.** A step required the contract's item unchanged, but took its values from the exported field, which nothing tied to the item.

**Fix.** Every builder decodes the terms from the item's attributes. If they are missing, the step is one that the ledger refuses, since three builders return no error.
A precondition on the attributes in the ledger was rejected: an instance that may draw on the escrow can omit any precondition, so it would protect against nothing more.

**Cost.** Two or three JSON decodings of at most 1 KiB for each step, in the client.

**Test.** The industry job of the acceptance tests.
