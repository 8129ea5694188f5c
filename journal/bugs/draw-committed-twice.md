# A service's retry of an instance's draw committed twice

An independent tester (a model) saw it once. A service retried an instance's draw under its request ID, without the session and without `shared_accounts`, and the money moved again.

**Cause.** A regression of [shared-request-ids.md](shared-request-ids.md), never released. It took another fingerprint for another action, but the fingerprint covers `shared_accounts`.

**Fix.** A session's result or rejection applies to every action of its type, so another body gets code 105, as in a3c38c8. The checker had the same rule, and now has the stricter one.
Taking the list out of the fingerprint would not do: stored records have only the hash, and a retry with new metadata would still commit twice.

**Cost.** An instance can again use up a service's predictable ID, with an action of the same type. The ledger cannot tell that from a changed retry, and at-most-once comes first. A checkout or an `open_session` still cannot.

**Tests.** `TestRetryOfServiceWithOtherSharedAccountsDoesNotCommit`, and `TestKnownIssueInstanceUsesUpRequestIDWithActionOfSameType` for the cost.
