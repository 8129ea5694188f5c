# A flooded account delayed its freeze

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** While an instance sent 2,000 dependent orders a second for one account, most attempts of a freeze ended with code 200. One `meridian freeze` took 60 s.

**Cause.** The queue of an account was first in, first out, and unbounded. Once it is longer than `attemptTimeoutMs`, a tick cancels most fragments before their turn, and a retry starts at the end.
A checkout by another instance, and any other credential's transaction on three shards, timed out in the same way.

**Fix.** From cluster version 7, [the queue is bounded, and a freeze or a checkout passes it](../design/account-queues.md). In the tester's script all eight freezes took under 0.05 s.

**Test.** `TestFreezeAndCheckoutPassAFloodedAccount` (2,000 ms of logged time without the fix), `TestFloodedAccountRefusesTheExcessAndKeepsItsRate` and `TestDrawOfThreeShardsByAnotherCredentialCommitsDuringAFlood`.
