# A courier offer committed although the escrow was outside the credential's scope

**Found by** an independent tester (a model) of the ledger's fixes. No release had it.

**How it showed.** An instance without the escrow in `--shared-accounts` committed an offer, and its cancellation got code 103. With a3c38c8's SDK the offer got that code.

**Cause.** Since [the fix of the offer's size](courier-offer-size.md), the offer mints the contract in the issuer's account and only deposits it into the escrow. A scope limits mints, but not deposits.

**Fix.** The offer draws on the escrow, by a precondition that a reserved claim is free. The scope and the draw locations are thus checked as for a cancellation.
Such preconditions share their hold, so offers do not wait for each other. Minting in the escrow again would need two moves of each of the goods, and so halve their number.

**Cost.** One precondition. An offer is now also refused if the escrow is frozen or not shared with the location.

**Tests.** `TestSharedAccountOfAScopeCanBeDrawnOnButNotCheckedOut` and `TestCourierOfferCommitsOnlyIfItsInstanceMayDrawOnTheEscrow`.
