# The input of paused gRPC streams had no bound

**Found by** the work on the [input budget](request-input-budget.md).

**How it showed.** A node accepted megabytes on a stream that it had stopped reading, outside every budget. One connection may have 4,096 streams, each with a window of 4 MiB.

**Cause.** grpc-go buffers a window of input, and does not tell how much it holds.

**Fix.** At most 128 streams are paused, which bounds that input at 512 MiB. Beyond that, the oldest of the credential with the most ends with code 201. Reflection streams count too.

**Rejected.** Charging the whole window to the input budget was tried. By calculation, about 15 frozen streams that hold nothing would then refuse their credential's large requests for ever.

**Cost.** With more than 128 paused streams, slow callers reconnect and send their calls again.

**Test.** `TestPausedGRPCStreamsAreLimited`. It replaces a test that expected a charge to the input budget.
