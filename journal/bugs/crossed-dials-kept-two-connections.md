# Crossed dials kept two connections

**Found** by reading the sockets of one node of twelve machines, at 60,000 actions/s. It broke no promise, and cost packets.

**How it showed.** For 8 of its 11 peers the node wrote to one connection and read from another. On such a connection the receiver has no frame for TCP's acknowledgement to share, so it sent a bare one for every second packet:
8,649 for 18,112, where a shared connection had one for every six to eight. Those machines' network gets slower with each packet. An [earlier count](../design/early-writes.md#the-floor-of-twelve-machines) on loopback had found under 1%.

**Cause.** When a cluster forms, all nodes learn of each other at the same instant, and a handshake takes longer than the difference. Each side then prefers the connection that it has accepted, because
a peer dials only when it has none. So both connections stayed in use for good. On loopback a handshake is too short for that to happen often.

**Fix.** The node with the lower ID changes to the connection on which its peer's frames have arrived in four consecutive ticks, which is a second. The other connection then ends as any idle one does. It needs no change of the protocol, and no frame is lost.

| Option | |
|---|---|
| The lower ID keeps its own connection when it accepts another | It cannot tell a crossed dial from a peer that has given up that connection, and would write into a dead one for 3 s |
| The higher ID closes the connection that it has dialled | The peer dials again, and its frames wait for that handshake |
| Change at the first frame | A late frame of a connection that the peer has closed would cause it |

**Tests.** `TestCrossedDialsEndOnOneConnection` fails without the fix. `TestSilentOrClosingConnectionIsNotAdopted` has the two exceptions.
