# Decoding a request in one pass

## Problem

At 70,000 actions/s on 6 cores, the gateway's event loops took 13.4% of the nodes' CPU. Decoding was 3.8%: 1.5% to walk each request for unknown fields and its decoded size, and 2.3% for a hand-written decoder
that called the generated one for each innermost message. That decoder knew only some messages, so every precondition was allocated, and each new operation needed a case.

## Options

| Option | ns a request | Verdict |
|---|---|---|
| The walk and the generated decoder | 1,465 to 2,085 | It remains for queries, session calls and anything unusual, and defines what a request means |
| The hand-written decoder, without its walk | 491 | Removed |
| **Tables from the generated types, one pass, reused messages** | 269 to 301, with no allocation and no walk | Chosen |
| Compile straight from the bytes | | Not built. Protobuf fields come in any order but errors have a documented precedence, so it would be a second compiler. It could save at most the 0.3 µs above. |

The figures are from `BenchmarkDecodeRequest` on a busy machine. A request is now about 0.3 µs of an action's 57 to 85, and the loops' largest cost is their system calls.

The decoder writes through `unsafe` offsets. A fuzz test and a test with 20,000 random requests compare it with the generated decoder, for every field that the schema has now or gets later.
It works on a copy of the request. My first version aliased the batch, and a reused message would then have kept each of hundreds of large batches alive.
