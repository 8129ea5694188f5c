# A program that followed the SDK's manual looped on code 105

**Found by** a model that reviewed the fixes for shared request IDs, as a lead.

**How it showed.** An instance used a service's request ID for another transaction. The service's `Submit` then reported Unknown with code 105, for which the manual said to call `Resolve`.
That reported the same, for which the manual said to submit again.

**Cause.** The manual had no last step. After `Resolve` nothing more commits under the ID, so the next code 105 is final.

**Fix.** The manual, the comment of `Resolve` and its error say so, and how to go on. The SDK still does not report Rejected: the instance's action may be the same work with another body, such as
with other `shared_accounts`, and a caller that repeated it under a new ID would pay twice. Only the caller can tell, from `get_transaction`.

**Cost.** None.

**Test.** `TestSubmissionAfterResolveTellsWhetherTheActionOfAnInstanceIsTheSame` shows the repeated code and follows the new steps. No behaviour changed, so it passed before too.
