# Requests were buffered and decoded outside every budget

An independent tester (a model) of stress and bad input took a node to 2.1 GiB with 24 reads of a million empty account queries, and to 1.3 GiB with 150 unfinished JSON bodies.

**Cause.** Admission began after decoding, and two bytes can encode a struct of over a hundred.

**Fix.** The decoded size is estimated from the encoding, and refused above 32 MiB. A new budget of 128 MiB holds frames, gRPC messages and bodies above 32 KiB as they arrive, and large requests while they are decoded. The 24 reads now take the node to 185 MiB.

The input of a stream that the node has stopped reading has [a limit of its own](input-of-paused-streams.md).

**Cost.** An estimate for each request, which was not measured alone. Large requests wait while the budget is used.

**Tests.** `TestRequestOfEmptyElementsIsRefusedBeforeItIsDecoded`, `TestInputIsChargedAsItArrives`.
