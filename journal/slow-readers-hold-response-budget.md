# Slow JSON readers held their credential's response budget

**Found by** an independent tester (a model), in [an earlier fix](slow-json-reader.md).

**How it showed.** 40 HTTP/1.1 clients each read an inventory of 1 MB at 70 kB/s from an idle node. 11 got code 201. So did a fast client of the same credential, after 2.5 s, until they had finished.
No answer was wrong. Release a3c38c8 refused none on a fast link, and as many on a slow one.

**Cause.** With `TCP_NOTSENT_LOWAT`, the kernel no longer took a whole response. Each stayed charged to the credential's 32 MiB during its download, and a reader that makes progress is never disconnected.

**Fix.** Up to 128 HTTP and gRPC connections with a large response have that limit lifted until they have read it. Their progress is observed [in the kernel's send queue](slow-framed-reader.md), and only while
one write stays blocked, so HTTP/2 pings do not count. With 40 and with 100 such clients, neither they nor the fast client got code 201. Three readers of 6 MB at 200 kB/s, or of 7 MB at 40 kB/s, kept their connections.
Of three frozen JSON clients, or gRPC clients that only sent pings, one was still disconnected.

**First attempt.** Lifting the limit for all connections, as in the releases, also worked. But the kernel then took the responses of 241 frozen clients, outside every limit of the node.

**Cost.** Up to 512 MiB of kernel memory. What the kernel keeps for framed and for closed connections is bounded only by its own settings.

**Still open.** A response stays charged during its download if it exceeds the send buffer, which is small on a slow link, or if all 128 are in use (a3c38c8, without that bound, served 400 frozen clients). Three slow readers of 6 MB had a fourth such read refused.
With bounded memory, the alternative is to disconnect them.

**Tests.** `TestSlowJSONReadersLeaveTheResponseBudget`, `TestKernelTakesTheResponsesOfALimitedNumberOfConnections`, `TestKnownIssueDownloadsAboveTheSendBufferHoldTheResponseBudget`.
