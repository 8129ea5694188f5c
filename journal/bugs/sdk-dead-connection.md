# The SDK kept a dead connection, or none

**Found by** an independent tester (a model) of the clients.

**How it showed.** A connection stalled while the other listed node was down, and the client never dialled its own node again. With one address listed twice, a stall left it without any connection.

**Cause.** A failover omitted the present address unless it was the only element of the list. An empty round of dials counted as a success.

**Fix.** A failover from a silent node tries the others in cyclic order, and then that node. Repeated addresses are dropped.

**Cost.** One more handshake if all other nodes are slow.

**Test.** `TestStalledConnectionIsReplacedWithoutAnotherNode`.
