# The monotonic clock followed a system clock after the year 2157

An independent tester (a model) of the core started one node of three with a clock 150 years ahead, and stepped it by a day. All commits were then stamped a day ahead, for good.

**Cause.** `time.Now` has no monotonic reading outside the years 1885 to 2157, so `time.Since(startTime)` was the system clock for the life of that process.

**Fix.** `internal/base/monotonic` reads the clock of Go's timers. The runtime uses it, and so does the other code of a node that would stall after the correction of such a clock:
the event loop, the transport, the route cache, the address book and the release of deleted files. Refusing to start would have broken the promise for a minority of wrong clocks.

**Cost.** One `go:linkname`, to a function that the Go runtime keeps for that use. The SDK and the commands still use `time.Now` for their timeouts.

**Test.** `TestMonotonicTimeIgnoresASystemClockAfter2157`.
