# A JSON client that read slowly was disconnected

**Found by** an independent tester (a model) of the gateway, in the fix that gave JSON responses a timeout.

**How it showed.** Of three clients that each read 6 MiB at 200 kB/s without a pause, one got a truncated body.

**Cause.** Progress is the return of a write. Linux wakes a writer only when a third of the send buffer, of up to 4 MiB, is free, which took over 5 s.

**Fix.** HTTP and gRPC connections set `TCP_NOTSENT_LOWAT` to 128 KiB, so a write returns after about 64 KiB have been sent. The socket's count of acknowledged bytes was not used, because
HTTP/2 pings raise it while no response is read.

**Cost.** More wakeups for a large response, and responses that the kernel used to hold now count toward the response budget. A reader whose TCP window stays closed for 5 s still counts as frozen.

**Test.** `TestSlowJSONClientKeepsItsConnection`.
