# Clients that offer both HTTP versions shared one inner connection

Two independent testers (models) showed that such a client could end the streams of all others without a token, or block them and hold 1 GiB, and that its revoked streams stayed open.

**Cause.** One `http.Transport` carried all their gRPC calls, with 4 MiB of buffer for each stream. `httputil.ReverseProxy` wraps the request body so that it cannot be closed, and held the status back until the next message.

**Fix.** Each client connection has its own in-memory connection, with windows of 64 KiB and the original body. A failure of the proxy is a gRPC status. With 280 unread streams the node had 392 MiB instead of 1,240, and with 300 in the other test 459 MiB instead of 1.7 GiB; other callers were answered.

**Cost.** 128 KiB of buffers for each such connection.

**Tests.** `TestRevocationEndsIdleStreamsAndUnfinishedCalls`, `TestUnreadUnaryResponsesAreCharged`, `TestUnreadStreamsOfAProxiedClientBlockNoOtherClient`.
