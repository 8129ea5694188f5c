# Health watches without a token exhausted the memory

An independent tester (a model) of the network took a node with a limit of 512 MiB to 1.7 GiB, with 120 watches on each of 1,000 connections.

**Cause.** Calls without a token had a limit for each connection, and none for the node.

**Fix.** Each connection without a token may run one public call, in gRPC or HTTP, and all share 1,024 more. The same case reached 320 MiB. With 300 connections that offer both HTTP versions the peak was 636 MiB instead of 1.6 GiB: their calls pass the proxy before they are refused.

**Cost.** During such a flood a second concurrent call of a connection, such as a file of the console, gets code 201.

**Test.** `TestConcurrentCallsWithoutATokenAreLimitedForTheNode`.
