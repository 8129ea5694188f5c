# The feed spent its retries on unreachable addresses

**Found by** an independent tester (a model), in [an earlier fix](feed-behind-load-balancer.md).

**How it showed.** With 15 nodes, the rack of the only configured address lost power. `meridian export` failed after 144 s without trying a surviving node.
Behind a load balancer, an outage of 1 s stalled an export for 12 s.

**Cause.** An attempt that never connected lasted for the timeout of a batch, which doubles with the retries, or for gRPC's 20 s.

**Fix.** The feed's TCP connection has the timeout of the SDK's other connections, 1.5 s. The two exports then ended 23.2 s and 1.8 s after the fault.

**Cost.** A feed cannot use an address whose name lookup and TCP handshake need over 1.5 s. The change also caused [a regression](host-name-with-unreachable-address.md).

**Limits,** from the code and not measured. Learned addresses are still tried in order, at about 5 s each if the configured ones are unreachable too, so two minutes cover about 24.
An address that accepts the connection and then stays silent still takes up to 20 s.

**Test.** `TestFeedConnectTimeoutDoesNotGrowWithRetries`.
