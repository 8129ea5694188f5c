# Silent connections kept clients in the kernel's backlog

An independent tester (a model) of the network kept 5,000 silent TCP connections open. `/healthz` took 7 s, and the SDK could not connect to that node.

**Cause.** The [limit of 1,024 connections without a token](tokenless-connections.md) closed none younger than 2 s, so the node accepted 512 a second from a backlog of 4,096.

**Fix.** At the limit, a connection whose ClientHello has been awaited for 200 ms is closed first. `/healthz` and the SDK then took 0.8 s.

**Still open.** Connections that stall after their ClientHello keep their 2 s. A shorter time for them could let no handshake of a large burst finish, and was not tried. `TestKnownIssueConnectionThatStallsAfterItsFirstMessageDelaysTheNext` shows it.

**Test.** `TestConnectionsWithoutAClientHelloAreClosedFirst`.
