# Dial over gRPC retried another cluster's certificate

**Found by** an independent tester (a model) of the clients.

**How it showed.** With `ProtocolGRPC` and the credentials of another cluster, `Dial` failed after 30 s instead of at once.

**Cause.** gRPC turns the handshake's error into text, so the SDK did not recognize it.

**Fix.** The transport credentials keep that error.

**Cost.** None.

**Test.** `TestDialRefusesAnotherCluster`, now with both protocols.
