# A gRPC client that named its codec lost its stream

It was known from the design of the message limit, and an independent tester (a model) confirmed it at a response above 4 MiB.

**Cause.** The node took any grpc-go client with the content type `application/grpc+proto` for the SDK, which accepts 1 GiB.

**Fix.** The SDK sends `meridian-max-receive-bytes`, and the node no longer guesses.

**Cost.** An older SDK over gRPC gets code 101 for a response above 4 MiB until it is rebuilt.

**Test.** `TestClientThatNamesItsCodecKeepsItsStream`.
