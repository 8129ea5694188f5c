# A client with a session never left a node whose link was slow

**Found by** an independent tester (a model) of [the renewal link](session-aborted-large-response.md), which caused it.

**Symptom.** The link to one of three nodes dropped to 30 kB/s under 200 kB/s of reads. The client stayed there, and 50 of 750 actions were confirmed in 75 s.

**Cause.** Any partial frame of 512 bytes counted as a large transfer, and a saturated link nearly always has one. Only the renewals moved to another node. They succeeded there, so nothing moved the other calls.

**Fix.** A partial frame counts from 64 KiB. Frames grow on a saturated link, so in addition only one transfer may delay a change of node, until the first connection answers a renewal in time again. A client with one address has no such limit.

**Cost.** A large transfer that directly follows another can be restarted on the next node. So can a response of which less than 64 KiB has arrived when a renewal fails. Other calls still wait for the one transfer.

**Test.** `TestSmallPartialFrameDoesNotPreventNodeChange` and `TestSecondLargeResponseDoesNotPreventNodeChange` fail without the fix. On real processes all 750 actions are now confirmed, each within 5 s, in three runs of three.
