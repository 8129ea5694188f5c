# A failover dialed the silent node under its other name

**Found by** an independent tester (a model).

**Symptom.** If the only address of the credentials was an alias of the client's node, and that node was paused, calls of every SDK waited 5.3 to 5.6 s.

**Cause.** A client that has reached no advised address tries one in each round, starting at the first. That was the paused node itself, whose handshake took the whole 5 s.

**Fix.** That choice leaves out the `own_address` of the latest advice, unless no other is advised. In the tester's script, calls then waited 208 to 267 ms.

**Cost.** None: the node is still dialed under its configured name.

**Test.** The conformance test `TestFailoverSkipsTheAdvertisedAddressOfTheSilentNode` failed for every SDK.
