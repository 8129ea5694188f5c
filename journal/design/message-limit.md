# Messages above a gRPC client's limit

**Problem.** gRPC libraries accept 4 MiB by default and end the stream at a larger message. The gateway sent all unwritten
responses as one batch, and a feed record whole. With 400 reads of 26 KB and one large query, a default client lost the stream after
34 of 401 responses, at a message of 10.8 MB. A feed could never pass a move of 5,000 items with attributes.

gRPC does not tell the server a client's limit, so every option has to guess it or ask for it.

| Option | Result |
|---|---|
| Divide batches, and send a single large message as before | Clients with a raised limit need no change, but one large response still ends a default client's other calls. |
| Refuse every message above 4 MiB unless the client states its limit | Safe for default clients. It stops the first release's Go SDK, which accepts 1 GiB and states nothing, at the first large record. |
| **The same, and recognize the Go SDK** | Chosen. The SDK names its codec, so its content type is `application/grpc+proto`, with a `grpc-go` user agent. Another client of that description with a default limit is as badly off as before, for single large messages only. |

Parts are pieces of the record's encoding rather than lists of effects, so no field's size matters. The unary call is unchanged: its failure
affects no other call. Only gRPC streams divide batches, after one length comparison; the framed protocol is untouched.

**Checks.** The three tests in `gateway/message_limit_test.go` fail with the previous `grpc.go`, two of them with `ResourceExhausted`.
`meridian export` of 6646bba read a history with a move of 5,400 items of 1,000 attribute bytes from the new server, and wrote as many
bytes as the new export (18.7 MB).
