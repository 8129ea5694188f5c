# A caller without a token exhausted the memory

An independent tester (a model) of stress and bad input took a node with a limit of 512 MiB to 1.2 GiB with unfinished unary calls, and to 2.6 GiB with messages of empty elements.

**Cause.** grpc-go receives and decodes a unary message before it calls the interceptor that checked the token.

**Fix.** Every method is registered as a stream, whose handler checks the token first. It then reads the message in pieces from the transport stream, so a health check is refused above 1 KiB before it is buffered. `InTapHandle` was no option: it runs under the lock of the connection, and the check may wait for the revocation list. The same case now leaves the node at 137 MiB.

**Cost.** The gateway uses two exported methods of an internal type of grpc-go. If an upgrade removes them, every gRPC test fails. A stream has two more goroutines. Speed was not measured.

**Tests.** `TestTokenIsCheckedBeforeTheMessageIsRead`, `TestHealthCheckHasASmallMessageLimit`.
