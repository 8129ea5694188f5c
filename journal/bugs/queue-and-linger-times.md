# Requests and responses waited longer than documented

Two independent testers (models) saw a request with a timeout of 200 ms wait 2.5 s behind another, and a busy node hold a response for 100 ms instead of 25.

**Cause.** Only the first request of a lane was checked for expiry. The limits of lingering had been raised without the documents.

**Fix.** A lane records the earliest expiry that is out of order, and is swept then, at most every 10 ms. Lingering ends after 24 ms.

**Cost.** An overloaded node writes more often. That was not measured.

**Tests.** `TestQueuedRequestExpiresBehindOneWithALongerTimeout`, `TestNoAnswerLingersBeyondTheDocumentedTime`.
