# The console failed on a closure, or showed a wrong time for it

**Found by** an independent tester (a model) of the clients.

**Symptom.** On a shard without transactions, the page of a closed request ID showed only "Cannot convert undefined to a BigInt". On an idle shard it showed the time of the last transaction.

**Cause.** The console took the timestamp of a rejection for its time. It is the position in the serial order that the rejection saw: the shard's clock, which starts at 0
and stands still while the shard is idle. JSON omits 0.

**Fix.** The page shows "Not recorded" for 0, and "At or after" before the time of any other rejection. The API's timestamp is unchanged and agrees with `Response.timestamp`.
Advancing the clock for each rejection would change a rule of the state machine, and would not correct stored records. That was not attempted.

**Cost.** None.

**Test.** `TestConsoleShowsRejectionTimeAsLowerBound` fails without the fix.
