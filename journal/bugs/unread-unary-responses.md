# Unread unary gRPC responses had no bound

It was known from the design of admission. An independent tester (a model) of stress and bad input confirmed it: 1,000 responses of 1 MB took a node to 1.2 GiB.

**Cause.** grpc-go queues a response and lets the handler return, which ended the charge.

**Fix.** The response is passed in a buffer whose release ends the charge, as does the end of the connection. Large reads of that credential then wait. A connection with 32 MiB unread gets code 201.

The last batch of an `Exchange` stream escaped in the same way. Its writer now waits until a batch of 32 KiB or more has been written.

The votes of large moves between shards have [a budget of their own](large-move-budget.md).

**Cost.** Large reads of a credential wait for its unread responses.

**Tests.** `TestUnreadUnaryResponsesAreCharged`, `TestLastUnreadBatchOfAGRPCStreamIsChargedUntilItIsFreed`.
