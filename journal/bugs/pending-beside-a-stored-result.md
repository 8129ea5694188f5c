# An instance's copy joined a service's pending action

**Found by** an independent tester (a model) of the request records. It was never released.

**How it showed.** An instance that had used an ID sent the body of a service's pending action under it. It got that action's result, and code 105 at each retry. A retry of its own action
got code 200 meanwhile, and so did one of `open_session`.

**Cause.** A pending attempt came before the stored record, although [both can now exist](shared-request-ids.md).

**Fix.** A session's record that applies to the request comes first, for actions and `open_session` as it did for `resolve_request`.

**Cost.** One lookup in the history for a copy of a pending action without a session.

**Tests.** `TestStoredResultOfSessionPrecedesPendingActionOfService` and `TestRetryOfOpenSessionIgnoresPendingActionOfService`.
