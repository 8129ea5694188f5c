# Resolve returned an instance's result to a service

**Found by** an independent tester (a model) of the clients.

**How it showed.** An instance had used a service's predictable ID for a checkout. The service's grant ended unknown without reaching a node, and `Resolve` reported it as committed.

**Cause.** The SDK never set [`without_session`](shared-request-ids.md).

**Fix.** The client remembers the IDs of its unknown actions without a session, and confirms a result for one of them with that field. If the result was a session's, the outcome is Unknown.
Always setting the field would report Rejected for a service's retry of an instance's committed action.

**What remains.** A client that did not send the action, as after a restart, cannot know which of the two the caller means. It submits the action again, or sets the field.
The tester's script resolves with a second client, and so still fails: `TestKnownIssueResolveOfAnotherClientReturnsTheResultOfASession`.

No rule can fix that. Take an instance's committed transaction under the ID, and a new client of a service that calls `Resolve` with it. The caller may be recovering the work of that
instance, or may have sent a grant that was lost on its way. The ledger's state and the call are the same, but the first needs Committed and the second must not get it.

| Rule for a session's result | Fails |
|---|---|
| Rejected, as `without_session` gives | The first caller undoes a committed action |
| Unknown | The first caller, which the released documents allow, never gets an answer |
| Unknown only for a checkout or an `open_session` | The instance uses a transaction instead |

Only the caller has the missing bit, and `without_session` is how it states that. Both releases return the instance's result here too.

**Cost.** A second call for such a resolution.

**Test.** `TestResolveOfAnActionWithoutASessionReturnsNoResultOfASession`.
