# Connections without a token stayed, and took the descriptors of storage

An independent tester (a model) of stress and bad input kept gRPC and HTTP connections open for 150 s without a token, and stopped nodes that may open 1,024 files with 1,100 silent connections. By reading, 2,048 silent connections also took every handshake slot of the peer port.

**Cause.** The deadline was cleared after the TLS handshake, the limit on connections ignored `RLIMIT_NOFILE`, and the peer port waited for a free slot.

**Fix.** Each connection has a timer that its first valid token stops, and limits on its input and calls until then. Clients get only a part of the descriptors. On both ports a new connection replaces the oldest unauthenticated one, once that is old enough for a burst of handshakes to finish.

**Failed attempt.** Reading the descriptor limit once at the start: a node still exited, because the tester lowers it with `prlimit` afterwards. It is now read at each accept.

**Cost.** A health watch without a token must reconnect every 10 s. 50,000 clients need a limit of 66,384 files.

**Tests.** `TestOnlyConnectionsWithoutATokenAreClosed`, `TestSilentConnectionsTakeAQuarterOfTheDescriptorsAndYieldToClients`, `TestSilentConnectionsDoNotKeepAPeerOut`.

## Stalled handshakes of one host delayed all others

**Found by** the work on this fix, and then listed as a known issue (K40).

**How it showed.** One address kept connections open that sent a ClientHello and nothing more, and dialed again when one was closed. A client at another address connected and read a wallet, on a busy machine:

| Stalled connections | Before, median | After, median | After, longest |
|---|---|---|---|
| 4,000 | 5.8 s | 13 ms | 0.6 s |
| 10,000 | 14.1 s | 28 ms | 1.1 s |

**Cause.** At its limit the node stopped accepting until the oldest handshake was 2 s old, so every client waited behind the stalled ones in the kernel's backlog, which has one order for all.

**Fix.** On both ports the node accepts the excess and lets it wait, without a goroutine, in a queue for each address. Addresses take turns, and one with few handshakes starts at once in a reserve.
When the queues are full, an address whose last connection failed to authenticate loses its oldest. An address that authenticates loses none: the node then stops accepting, as before.

| Option | Why not |
|---|---|
| A shorter age for a stalled handshake | An overloaded client takes as long, so no handshake of a large burst would finish. |
| Evict from the address with the most handshakes at once | In a burst from many machines that closes good handshakes. |
| Refuse the excess without a queue | A client behind the same proxy as the flood would seldom get in, where it now only waits. |

**Cost.** Up to 8,192 descriptors instead of 1,024 on the client port, and instead of 2,048 on the peer port. A node whose limit on open files is below 4,096 has no room for the queues, and behaves as before.
A burst of 9,000 dials of the SDK from one address to one node took 2.9, 4.4 and 3.8 s, against 2.8, 5.0 and 5.3 s before, and none failed.

**What remains.** Clients that share an address with the flood, as behind a proxy, still share its 512 handshakes a second. Before a token, nothing else tells them apart. `TestKnownIssueStalledHandshakesDelayAClientAtTheSameAddress` shows it.

**Tests.** `TestStalledHandshakesDelayNoOtherHost`, `TestHostsThatFillTheReserveTakeTurnsWithAnother` and `TestBurstOfOneHostLosesNoConnection`. The first two fail if all addresses count as one.
