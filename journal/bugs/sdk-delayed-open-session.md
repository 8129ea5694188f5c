# A delayed OpenSession revoked its own instance

**Found by** an independent tester (a model) of the clients.

**How it showed.** `OpenSession` ended unknown and was called again. The first request then arrived, and revoked the second session.

**Cause.** `OpenSession` and `Checkout` hide their request IDs, so the caller could not resolve them.

**Fix.** The client keeps those IDs, and resolves them before the next call for that location or account. Reusing the ID would return a session that is about to expire, or a lease that has ended.

**Cost.** One more round trip after an unknown outcome.

**Tests.** `TestUnknownOpenSessionIsResolvedBeforeTheNext` and `TestUnknownCheckoutIsResolvedBeforeTheNext`.
