# An instance could use up a service's request ID

> This fix let a retry commit twice, and [now covers only actions of different types](draw-committed-twice.md).

It was a documented limit, from the project's own review of containment. An instance sent a checkout or an `open_session` under a service's predictable ID, after which the service got code 105 for good.

**Fix.** From entry version 4, a session's record applies to an action without a session only if the bodies are equal, which keeps a service's retry of an instance's action. That record is always the
first of its ID, so an ID has at most two, and the history's lookup returns both. [request-ids.md](../design/request-ids.md) has an earlier form of this fix, which was not released. It differs in three ways:

- A service's `resolve_request` that returns a session's record now also closes the ID. Otherwise the service could be told of the instance's rejection, and its own action could commit afterwards.
- The only new API is `ResolveRequest.without_session`. A resolution has no body, and choosing by role would answer "closed" to a service that resolves an instance's committed action.
- `get_transaction` selects a record [by its transaction ID](lookups-of-a-shared-id.md), not by its session.

The operator's tools close an ID that has a session's record before they take the next one, because a run that looked it up earlier could now commit under it.

**Cost.** Such a resolution stores one closure. It gets a 2xx code, instead of waiting, while the session's action is handed off. The checker does not judge a lookup or a resolution that may concern either of two actions.

**Tests.** `TestInstanceCannotUseUpRequestIDOfService`, `TestNothingCommitsUnderSharedRequestIDAfterResolveOfService` and `TestRequestIDWithTwoResultsIsLookedUpAndVerified`. The contended traffic shares IDs too.
