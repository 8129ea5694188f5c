# Silent connections kept clients in the kernel's backlog

An independent tester (a model) of the network kept 5,000 silent TCP connections open. `/healthz` took 7 s, and the SDK could not connect to that node.

**Cause.** The [limit of 1,024 connections without a token](tokenless-connections.md) closed none younger than 2 s, so the node accepted 512 a second from a backlog of 4,096.

**Fix.** At the limit, a connection whose ClientHello has been awaited for 200 ms is closed first. `/healthz` and the SDK then took 0.8 s.

**Still open.** Connections that stall after their ClientHello keep their 2 s. A node cannot tell them from slow clients. 200 ms was tried: of 3,000 simultaneous clients on 2 processors of a busy machine, 7 to 48 were closed,
against 1 to 37 with 2 s (three runs each). It was not kept, because it only raises the rate that an attack needs, and that attack would then close every client whose handshake takes 200 ms, which now only waits. `TestKnownIssueConnectionThatStallsAfterItsFirstMessageDelaysTheNext` shows it.

**Cost.** At the limit, a client whose ClientHello takes over 200 ms must reconnect.

**Test.** `TestConnectionsWithoutAClientHelloAreClosedFirst`.
