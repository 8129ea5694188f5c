# A courier offer committed although no acceptance could

**Found by** an independent tester (a model) of the clients.

**How it showed.** An offer of a crate with 10,000 items committed, and each acceptance got code 415.

**Cause.** The acceptance moves the goods into the package and then sends that, so N items count as 2N + 2. The offer counted N, and its builder does not know N.

**Fix.** The offer fills the contract in the issuer's account and then sends it, which also counts 2N + 2. The ledger thus refuses exactly the offers that it could not accept.
Stored contracts are as before.

| Rejected | Why |
|---|---|
| Pack the goods at the offer | Goods that are 7 deep no longer fit, and released programs cannot read the contract |
| Count each item once in the ledger | The limit bounds a transaction's work, which grows with each move |

An exchange's acceptance counts its goods and its requested stacks, so goods within that many items of 20,000 can be offered and only cancelled. The same fix would halve the size of
every exchange, so `sdk.md` states that limit.

**Cost.** One more operation in the offer, and one more effect for each of its goods. An offer with a reward has room for 996 separate goods instead of 997.

**Test.** `TestCourierOfferCommitsOnlyIfItsGoodsFitTheAcceptance`.
