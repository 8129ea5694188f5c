# Rejected for a session that had opened

**Found by** an independent tester (a model) of the clients.

**How it showed.** The replies to `OpenSession` were lost for longer than the session's timeout. It returned `ErrRejected`, although it had revoked the running instance.

**Cause.** The SDK took every 1xx or 3xx code of a session call for a rejection. The retry of a committed `open_session` gets code 301 once that session has ended.

**Fix.** `open_session` and `close_session` follow the rules of actions, and code 301 is Unknown for them.

**Cost.** None.

**Test.** `TestOpenSessionIsRejectedOnlyIfItCannotCommit`.
