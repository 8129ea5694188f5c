# A framed client that read slowly was disconnected

**Found by** a developer (a model), who tried [the JSON client's case](slow-json-reader.md) on the framed protocol.

**How it showed.** Three clients each read 7 MB at 100 or 40 kB/s without a pause, while another read of their credential waited for memory. One got a truncated frame.

**Cause.** Progress was a write of the event loop. Linux reports a socket as writable only when a third of its send buffer, of up to 4 MiB, is free, which took over 5 s.

**Fix.** While a write is blocked, the check of unread responses samples the kernel's send queue (`SIOCOUTQ`), and a decrease is progress. All three then got their responses. Of three frozen clients, one is still disconnected.

**Cost.** The slow clients now keep their share, as JSON and gRPC clients do: a fourth read of 7 MB got code 201 until they had finished. Other systems than Linux have no such sample.

**Test.** `TestSlowFramedClientsKeepTheirConnections`.
