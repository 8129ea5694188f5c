# A resolution names the origin of its action

## Problem

Instances and services share one space of request IDs. If an instance had used a service's ID, the service's `resolve_request` returned the instance's result, and the
service took its own action for committed. The SDK covered the case with a set of the IDs that it had sent without a session. That failed on any other client, after a
restart, and after 65,000 further unknown outcomes, and did nothing for HTTP.

## Options

They were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A namespace in the key of each result | A service that repeats an instance's action without the session must get its result. An earlier partial separation committed such an action twice. |
| Refuse every resolution of a service that states no origin | It breaks every service, although almost none meets a shared ID. |
| Let `without_session` be the default | A service that resolves a crashed instance's action would get code 400, "never committed", for one that did. That is a new wrong answer. |
| Answer code 105 only where the result would be a session's | Chosen. An unchanged program gets an unknown outcome and a message that names `with_session`. |

The shard stores the same records as before, so no entry version is involved. The SDK's second set and its second round trip are deleted. It does not send the field with an
instance's credential, for which it has no effect, so a new SDK still reopens sessions on earlier nodes.

## What remains

If an ID has both results, a resolution without `with_session` gets the one without a session. That is the documented meaning of the default.

## Cost and tests

One comparison for each resolution; not measured. `TestNothingCommitsUnderSharedRequestIDAfterResolveOfService` asserted the old answer, and now asserts code 105.
`TestSubmissionAfterResolveTellsWhetherTheActionOfAnInstanceIsTheSame` shows it on real processes.
