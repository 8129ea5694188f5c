# The test of held frames no longer tested them

An independent tester (a model) of the fixes for rotation and large credentials removed `GuardNetwork` from the node, and `TestNewLineageRecoversOnlyOnceItsPeersHaveSavedIt` still passed.

**Cause.** Since [a failed write stops the node](lineage-write-error.md), the test's peers exited before its observation, so nothing could recover in any case.

**Fix.** strace makes the peers' writes of `lineages` fail with ENOSPC, so they keep running and retry. The test fails again without `GuardNetwork`. The exit has its own test, `TestNodeThatCannotRecordAPeersLineageExits`.
A first attempt blocked the write with a file lease, and also passed without the guard: the handshake waits for the write, so no frame was sent.

**Cost.** The test needs strace and root, so it has the tag `slow`.
