# Full send buffers hid the progress of HTTP and gRPC readers

**Found by** an independent tester (a model) of the gateway, in 28260a0 and a3dd5f6. These lifted `TCP_NOTSENT_LOWAT` for up to 128 connections, so that [slow readers would leave the response budget](slow-readers-hold-response-budget.md).

| How it showed | Cause | Test |
|---|---|---|
| Of three gRPC clients that read 7 MB at 100 kB/s, one was disconnected. | The kernel took the whole flow control window, so no write blocked, and the next window update came after 10 s. | `TestSlowGRPCClientKeepsItsConnectionBetweenWindowUpdates` |
| Streams with 20 MiB unread were not ended beside a feed on their connection. Their credential's reads of 3 MB got code 201 for the whole run of 40 s. | The connection's drained bytes counted as progress of each stream. | `TestUnreadStreamsAreEndedBesideADownloadOnTheirConnection` |
| An HTTP/2 download of 2.9 MB at 15 kB/s was truncated after 123 s. | The handler returned once the kernel had the response, which started the idle timeout. | `TestHTTP2HandlerRunsUntilItsResponseIsNearlyRead`, which checks the cause and does not wait for the timeout |
| A feed that was read at 60 kB/s was replaced after 10.5 s. | An earlier response had lifted the limit of its connection, so one send blocked for over 10 s. | `TestSlowFeedAfterALargeResponseIsNotReplaced` |

Also, 128 frozen clients of any credential kept all those buffers, uncharged, which disabled the change for every other client.

**Fix.** Both commits are reverted for HTTP and gRPC: every such connection has the limit of 128 KiB. Only [the framed protocol](slow-framed-reader.md), which has one stream on a connection and no flow control, samples the send queue.
The tester's four cases then passed.

Separate repairs were not built. The check of unread responses, the idle timeout and the feed table all take a completed write as a read by the client. Each would need to know which stream's bytes have left the kernel,
and the size of the send queue does not tell that.

**Cost.** The earlier issue is open again: of 40 clients that read 1 MB at 70 kB/s, 11 got code 201. Beside 64 or 128 frozen clients of another credential, which held just under the permitted 16 MiB, 19 of 40 did, at 140 kB/s.
A refusal that can be retried was judged less harmful than a truncated download or feed.
