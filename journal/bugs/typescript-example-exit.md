# The TypeScript example did not exit while a node was paused

**Found by** an independent tester (a model) of the clients.

**How it showed.** With the first node paused, the example printed its result and was still running 9 minutes later.

**Cause.** The kernel accepts a paused node's connections, and the TLS handshake then waits. That socket outlives `close()` of grpc-js, and was the only active resource of the process.

**Fix.** The example exits explicitly once its output is flushed.

**Cost.** None.

**Test.** `.ci/test-examples` runs the example with a first address that never answers.
