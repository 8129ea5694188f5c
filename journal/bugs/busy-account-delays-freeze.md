# A flooded account delays its freeze (open)

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** While an instance sent 2,000 dependent orders a second for one account, most attempts of a freeze ended with code 200. One `meridian freeze` took 60 s.

**Cause.** The queue of an account is first in, first out, and unbounded. Once it is longer than `attemptTimeoutMs`, a tick cancels most fragments before their turn, and a retry starts at the end. Operators have no priority.

**Fix.** None tried yet. Proposed: refuse new fragments with code 201 while the head of the queue is old, except those of operators, checkouts and settlements. That would also bound [the delay of settlements](busy-seller-delays-settlements.md).

**Test.** `TestKnownIssueBusyAccountTimesOutItsFreeze`, in logged time, at four times the rate that the stack serves. Its control runs at that rate.
