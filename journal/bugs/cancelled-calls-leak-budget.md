# Cancelled gRPC calls leaked the response budget

An independent tester (a model) of the network cancelled reads near their completion. Up to 21.5 MB stayed charged until the connection closed.

**Cause.** The charge ended when grpc-go freed the buffer, but grpc-go 1.85 drops a message that is queued behind the reset of its stream without freeing it.

**Fix.** grpc-go ends a stream's context before it queues the reset. So the charge also ends if that context has ended when `SendMsg` returns, for calls and for streams.

**Cost.** A message that is queued at the moment when its stream ends may be held without a charge.

**Test.** `TestMessageThatIsDroppedAtAResetIsNotCharged`.
