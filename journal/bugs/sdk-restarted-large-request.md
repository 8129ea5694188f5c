# A failed renewal restarted a large request, and a move cut a large response

**Found by** a developer (a model) who [compared the SDKs with their rules](../design/sdk-conformance.md).

| Symptom | SDKs | Cause | Fix |
|---|---|---|---|
| A slow upload started again on another node if any other response arrived meanwhile | All | Any batch on the home link counted as the end of the transfer | The change of node waits for that request's own answer or timeout |
| The retry of a large request was restarted at each failed renewal | Go | Only a call without an earlier 2xx code counted as a transfer | Each attempt counts |
| A request of 64 to 128 KiB was restarted | Go | Its threshold was 128 KiB, and that of the others 32 KiB | All have 64 KiB, as for a response |
| A response that was still arriving 4 s after a move started again | Go | The former connection had a fixed life | Progress extends it, as in the others |

The Go SDK also ended a large frame before it took its lock, so a dial that finished in between could discard the whole response. That was found by reading, and has no test.

**Cost.** In C++ and C#, a request of 32 to 64 KiB is no longer a large transfer.

**Tests.** The conformance tests `TestRenewalsDoNotRestartALargeRequest` and `TestFormerConnectionLastsWhileItsResponseArrives` failed for those SDKs.
