# Rejected after code 100, or after an instance's closure

**Found by** a review (a model) of the SDK, and confirmed by an independent tester (a model) of the clients.

**How it showed.** A committed action that was sent again with a second lease got code 100, and was reported as Rejected. An instance's `Resolve` of a service's delayed
action returned `ErrRejected`, and the action then committed.

**Cause.** The SDK assumed that all copies of an ID are equally invalid, and that every code 400 is final for every caller.

**Fix.** If an action had its ID before the call, only a 4xx code rejects it. That includes code 105 and the SDK's own refusal of an oversized request. A closure with
`sessions_only` is a rejection only if the same client sent that ID with a session: it remembers the last 65,536 to 131,072 of those that ended without a stored result.

**Cost.** An invalid action with a chosen ID is now Unknown, with the same code. So is an instance's resolution of an ID from before its restart, although code 400 is final for it.

**Tests.** `TestOutcomeIsRejectedOnlyIfNoCopyCanCommit`, two of whose cases had expected the wrong outcome, and `TestClosureOfAnInstanceRejectsOnlyItsOwnActions`.
