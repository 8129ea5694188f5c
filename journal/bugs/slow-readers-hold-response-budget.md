# Slow JSON readers hold their credential's response budget (open)

**Found by** an independent tester (a model), in [an earlier fix](slow-json-reader.md).

**How it showed.** 40 HTTP/1.1 clients each read an inventory of 1 MB at 70 kB/s from an idle node. 11 got code 201. So did a fast client of the same credential, after 2.5 s, until they had finished.
No answer was wrong. Release a3c38c8 refused none on a fast link, and as many on a slow one.

**Cause.** With `TCP_NOTSENT_LOWAT`, the kernel no longer takes a whole response. Each stays charged to the credential's 32 MiB during its download, and a reader that makes progress is never disconnected.

**Failed attempts.**

1. 28260a0 lifted the limit for all connections, as in the releases. No reader was refused, but the kernel took the responses of 241 frozen clients, outside every limit of the node.
2. a3dd5f6 lifted it for up to 128 connections with a large response. With 40 and with 100 slow clients, none got code 201. It caused [four regressions](full-send-buffers-hid-slow-readers.md), and was reverted.

Neither helped a response that exceeds the send buffer, which is small on a slow link.

**Workaround.** Give slow readers a credential of their own.

**Test.** `TestKnownIssueSlowJSONReadersHoldTheResponseBudget` keeps 31 responses of 1 MiB unread, for less than the 5 s after which a reader counts as frozen, on a manual clock.
