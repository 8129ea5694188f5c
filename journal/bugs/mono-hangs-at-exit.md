# Mono 6.8 hangs on some returns from Main (no fault of the SDK)

**Found by** the conformance suite: [4 of 576 drivers](../design/engine-sdks.md#what-the-suite-found) did not exit.

**Cause.** It is in the runtime. A program that only starts tasks hung in 2 of 900 runs, and with `Environment.Exit` in none of 6,000.

**Why no promise breaks.** The nearest is that the C# SDK builds as documented and follows the rules for any language. The hang follows the end of `Main`, when `Dispose` has ended the SDK's threads and every call has its result.
A library cannot end its host's process, so the SDK has no fix. The example uses `Environment.Exit`, and the manual now says so. Unity has its own runtime, and was not tested.

**Test.** None can show it reliably. `TestDisposeEndsTheThreadsOfAHandshake` checks the SDK's part.
