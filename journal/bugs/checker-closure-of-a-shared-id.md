# The checker missed a commit after a service's closure

**Found by** an independent tester (a model) of the request records. The ledger had no such bug.

**How it showed.** In a corrupted record, a service's transaction committed after its own `resolve_request` with `without_session` had got code 400. The checker passed it if an instance had also sent a transaction under the ID.

**Cause.** Since [actions of one type are one request](draw-committed-twice.md), the service's calls stay in the session's chain, but the closure moves to the other. The existing corruption still failed, for the session's rejection alone.

**Fix.** A commit without a session is also compared with the closures of the other chain.

**Test.** The corruption "an action commits under a shared ID that only a service's closure excludes".
