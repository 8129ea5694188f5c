# A correction could never finish for a large container, a retired input or over 2^63 units

**Found by** an independent tester (a model).

**How it showed.** A faulty hangar with 25,000 items got code 415, and a craft input that had left the catalog code 430, at every `apply`. Both blocked the account's other burns. After two orders of 2^63 - 1 units were cancelled together, `plan` failed for good. An account with 250,000 faulty stacks took minutes.

**Cause.** A step was divided only by its operations, it minted without reading whether a type is defined, the goods of a market action were one `int64`, and each 1,000 burns computed all that is due again.

**Fix.** A step is built as a list of transactions, within both limits, and sent in one round. A container that no transaction can move is emptied until one can. A craft or a sale whose refund the catalog forbids is deferred, and the catalog is read in each round. A refund that the wallet cannot hold stays due while the rest commits. An action's goods are parcels, by delivery container and below 2^63, which also keeps the units of cancelled orders apart.

**Cost.** One read of the catalog in each round. The 250,000 stacks take 7.8 s instead of 196 s (one run each, at a load average of about 100).

**Test.** `checkLargeContainerIsEmptied`, `checkRetiredInputIsDeferred`, `checkFullWalletBlocksNoBurn`, `checkLargeOrdersAreTraced` and `checkCancelledOrdersKeepTheirUnits` in `TestCorrections` fail without the fix.
