# The version step of a large topology exceeded a frame

**Found by** an independent tester (a model) of [that step](join-tokens-of-an-image-hid-changes.md). No release had the bug.

**Symptom.** After the upgrade of a cluster with 16,000 scoped credentials (74 MB), the topology committed nothing, so no credential could be revoked.

**Cause.** The step put every record in one entry, which the transport refused.

**Fix.** A topology above 16 MiB makes the step without repeating its records.

**Cost.** In such a cluster, each token of an early image can still hide the real change of its version.

**Test.** `TestVersionStepOfALargeTopologyFitsInAnEntry`.
