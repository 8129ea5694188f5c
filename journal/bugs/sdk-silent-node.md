# A client with short deadlines stayed on a paused node

**Found by** an independent tester (a model) of the clients.

**How it showed.** A service that made one call at a time, with a deadline of 300 ms, stayed on a paused node for the whole pause. A client that received 21 MB over a slow link
left its healthy node before each response had arrived.

**Cause.** Each call that found no other pending reset the silence and cancelled a running failover, although the previous call had ended by its timeout. And only a whole
frame counted as a sign of life, while the pong waited behind the response.

**Fix.** An idle interval is subtracted from the silence, and does not reset it. Bytes of an unfinished frame count as a sign of life. Bytes of whole frames do not, so that a node
that is cut off and only refuses calls is still left.

**Cost.** One atomic addition for each read of the socket. A client that sends only through direct links pings its first node.

**Tests.** `TestCallsWithShortDeadlinesLeaveASilentNode` and `TestLargeResponseThatArrivesSlowlyCausesNoFailover`.
