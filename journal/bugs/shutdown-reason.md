# A stopping node gave no reason to feeds and framed connections

An independent tester (a model) of the clients saw them end with an unexpected EOF at SIGTERM.

**Cause.** One context ended the handlers and closed their sockets.

**Fix.** The sockets close once those handlers have written, or after 1 s.

**Cost.** A caller that does not read can delay the stop, and so the elections, by 1 s. An open JSON feed delays it by 50 ms.

**Test.** `TestCloseTellsFeedsAndFramedConnectionsTheReason`.
