# A correction deferred an exchange with a tax

**Found by** an independent tester (a model), as a lead.

**How it showed.** The documents let both parties of a sale pay third accounts. An accepted exchange with such a payment was deferred as having no unit price, so its faulty units stayed.

**Cause.** The record of an acceptance does not name the issuer, for whom the escrow acts. The trace took the acceptor's only payee for it, and a tax made two. A tax that the issuer paid counted as a stranger's payment.

**Fix.** If the payments leave the issuer in doubt, the trace reads it from the terms in the contract item. Taking the greatest payee was rejected, since a payment above the price must still defer the sale.

**A regression.** Another independent tester (a model) let the escrow collect the tax. That counted as the issuer's income, so a buyer's refund was short by the tax, or the check refused the whole plan.
The issuer is no longer read if the escrow is paid, so such an exchange is deferred as before: `checkTaxToTheEscrowIsDeferred`.

**Cost.** One read of an item's history for each such exchange of faulty units.

**Test.** `checkTaxedExchangeIsASale` in `TestCorrections`, for both payers and both directions.
