# Connections without a token stayed, and took the descriptors of storage

An independent tester (a model) of stress and bad input kept gRPC and HTTP connections open for 150 s without a token, and stopped nodes that may open 1,024 files with 1,100 silent connections. By reading, 2,048 silent connections also took every handshake slot of the peer port.

**Cause.** The deadline was cleared after the TLS handshake, the limit on connections ignored `RLIMIT_NOFILE`, and the peer port waited for a free slot.

**Fix.** Each connection has a timer that its first valid token stops, and limits on its input and calls until then. Clients get only a part of the descriptors. On both ports a new connection replaces the oldest unauthenticated one, once that is old enough for a burst of handshakes to finish.

**Failed attempt.** Reading the descriptor limit once at the start: a node still exited, because the tester lowers it with `prlimit` afterwards. It is now read at each accept.

**Cost.** A health watch without a token must reconnect every 10 s. 50,000 clients need a limit of 66,384 files.

**Tests.** `TestOnlyConnectionsWithoutATokenAreClosed`, `TestSilentConnectionsTakeAQuarterOfTheDescriptorsAndYieldToClients`, `TestSilentConnectionsDoNotKeepAPeerOut`.
