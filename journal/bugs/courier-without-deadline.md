# A C# courier offer could have no deadline

**Found by** an independent tester (a model).

**Symptom.** With `Deadline = default(DateTimeOffset)`, a courier could accept the offer, and the issuer could cancel it at once and take the collateral.

**Cause.** The C# builder refused only null, and stored that value as the text that means "no bound". In every SDK, a cancellation then had no time precondition.

**Fix.** The builder refuses the value. For contracts that are already stored so, no SDK builds an acceptance, and the deadline counts as never reached: the issuer can cancel an offer, and the courier can deliver or cancel a shipment.
Refusing every step would have stranded their goods and collateral.

**Cost.** If the courier of such a stored contract does neither, only a transaction of the game's own can end it.

**Tests.** In the conformance suite, `TestContractOffersAgreeWithThoseOfTheGoSDK` failed for C#, and `TestCluster/healthy/contracts` for every SDK.
