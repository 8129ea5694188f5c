# A node behind a slow link never got credentials in parts

An independent tester (a model) of the fixes for rotation and large credentials restarted a node that had missed 7 MB of credentials behind 10 Mbit/s. It was still down after 180 s and 226 MB. 57a4dd7e was ready after 52 and 58 s.

**Cause.** Every peer answered a report with the same part, and again each second. The next part queued behind those copies for over 5 s, after which the receiver discarded its parts.

**Fix.** The receiver requests each part from one node at a time, with a backoff, and keeps its parts: see [the design](../design/topology-in-parts.md).
A first attempt still discarded them after two timeouts without an offer. At 1 Mbit/s the offers queue behind the part, so that never ended either.

**Cost.** One more round trip before the first part. A supplier that hangs without a disconnection delays the transfer by 5 s. Changes of up to 3 MiB still come whole from every peer, as in 57a4dd7e.
With the tester's script the node was ready after 7 s and 7 MB. With 9 nodes at 25 Mbit/s it took 3 s, against 56 s for 57a4dd7e.

**Tests.** `TestNodeBehindASlowLinkReceivesMissedCredentials`, `TestTransferOfPartsContinuesAfterAFault`.
