# A node gave a final refusal from its stale cluster version

An independent tester (a model) of the SDKs repeated a committed regional order on a distant node, just after `finalize-upgrade`. That node answered code 100, and the SDK reported a rejection.

**Cause.** Nodes learn of the switch one after another, and each answered from its own view.

**Fix.** No node switches before every node has stored the required version. So code 100 holds for all nodes only on one that does not require version 6 and has a fresh topology. Any other answers code 200.
The required version alone was not enough: a node that has restarted from an old cache or image lacks it.

**Cost.** While a switch waits for a node, such requests are retried until their timeout instead of failing at once.

**Test.** `TestRefusalForTheClusterVersionIsRetryableOnANodeThatMayHaveMissedTheSwitch`.
