# A frozen gRPC client kept the response budget of its credential

An independent tester (a model) of the network paused a client with 64 unary reads of 1 MB. It held 28 MiB, and every inventory read of its credential got code 201. `TestUnreadStreamsAboveTheirShareBlockNobodyAndAreEnded` also timed out once under load.

**Cause.** The [charge of unread responses](unread-unary-responses.md) had no timeout after its call or stream had ended, and each unary call had the share of a whole connection. Two unread streams, each below 3/8 of the budget, could also stay above their credential's half.

**Fix.** The unary calls of a connection share one third. Once responses without progress for 5 s hold a quarter of the budget, the connections with the most are closed, because grpc-go cannot withdraw a queued message. Progress is observed in parts of 32 KiB, so a slow reader stays. An unread stream also ends when other calls take its credential above the half.

**Cost.** The other calls of a closed connection fail with an unknown outcome. One connection runs fewer large unary reads at once. Speed was not measured.

**Tests.** `TestConnectionWithTheMostUnreadUnaryResponsesIsClosed`, `TestUnaryCallsOfAConnectionShareAThirdOfTheResponseBudget`, `TestTwoUnreadStreamsAboveTheShareAreExcessive`.
