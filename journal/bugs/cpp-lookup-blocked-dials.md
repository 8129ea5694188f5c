# One DNS lookup could block the C++ SDK

**Found by** an independent reviewer (a model), by reading.

**Symptom.** While the lookup of one name hung, the dials of all other names timed out, and the client's destructor waited.

**Cause.** Asio resolves all names of an `io_context` on one thread, which it joins at the end.

**Fix.** Each lookup has a detached thread, which drops its result if the client has ended. The dials of one address share a lookup that is in progress, which bounds the threads.

**Cost.** A thread for each dial of a host name. It can outlive the client, so a game must not unload the SDK's code during a lookup.

**Test.** `Client.IsNotBlockedByALookupThatHangs` replaces `getaddrinfo`. Both of its checks failed without the fix.
