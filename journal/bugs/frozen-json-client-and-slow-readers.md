# Frozen clients kept the response budget, and a slow one was disconnected

**Found by** a review (a model) of the [fix for frozen gRPC clients](frozen-grpc-client.md). Each case was reproduced in a test of the gateway.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A frozen JSON client held 17 MiB for ever | The call's charge lasted until its write returned | The response is charged and watched like a gRPC message | `TestFrozenJSONClientIsDisconnected` |
| Two frozen streams of 15 MiB kept their credential's largest read waiting | Each was judged alone, and stayed below the limits | While a request lacks memory, unread streams count towards the node's limit, and the largest end | `TestFrozenStreamsAreEndedOnceAReadWaitsForTheirMemory` |
| A caller that read 19 responses in turn lost its connection | Progress was judged for each message | Progress of any waiting message counts for its connection | `TestSlowReaderOfManyUnaryResponsesKeepsItsConnection` |
| A stream counted as unread during one large batch | Only the end of a batch was progress | Its written parts count | `TestStreamIsNotUnreadWhileALargeBatchAdvances` |

A write deadline for JSON was not used, because it would also end a paused caller that harms nobody.

**Cost.** A caller that reads a little every 5 s keeps its share. Except on [the framed protocol](slow-framed-reader.md), progress is seen only when the kernel's send buffer takes more. Speed was not measured.
