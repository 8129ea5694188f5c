# Only the first IP address of a host name was tried

**Found by** an independent tester (a model) of the clients.

**How it showed.** A name had two IP addresses, and the first dropped SYNs. `export --follow` wrote nothing for over 120 s, a regression of
[the feed's connect timeout](feed-connect-timeout.md). `client.Dial` failed too, as it did in a3c38c8.

**Cause.** `net.Dialer` tries the addresses of one family in sequence, for at least 2 s each, so the first used all of the 1.5 s. With gRPC's own dialer, it used the 5 s of the handshake.

**Fix.** `internal/base/dial` starts the next address after 250 ms, or sooner if the timeout requires it, and takes the first connection. The export then continued after 0.3 s.
The SDK and the commands use it. So do the connections and probes between nodes and the S3 client, which had timeouts of 1 to 5 s around the same dialer; the fault was not reproduced on those.

**Cost.** With several addresses and a round trip above the delay, a dial starts connections that it then closes.

**Limit.** An address that accepts the connection and then stays silent, or refuses the client, was still chosen until [a later fix](host-name-with-refusing-address.md).

**Tests.** `TestHostNameWithUnreachableFirstAddressConnectsToSecond` and `TestLastOfManyAddressesIsTriedWithinTimeout`.
