# Clients follow the cluster

**Problem.** A client knew only the addresses in its credentials, and stayed at a random one. A minute after a join and a drain, the new node had no client and the drained one 101.
A slow node kept its clients too, so draining it lowered the cluster's p99 only from 87 to 78 ms. Once all original nodes were replaced, a client could not reconnect at all.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Clients poll the node list and choose | The rule for sites, drains and slow nodes would be written once for each SDK, and could not change without a new game build. 100,000 clients that poll every 4 s are 25,000 requests a second, and still 4 s late for a slow node. |
| A gateway above the mean load sends chosen clients to a chosen node | It could even out load, and not only counts. But all gateways act on the same stale figures, so it needs damping and a published load table. |
| Close the connections of a node that should be left | Interrupts calls, and the clients return to a random address. |
| The gateway ranks the nodes by a rendezvous hash of a key that the client keeps, and pushes the first eight (chosen) | No shared state and no feedback, so nothing oscillates. No message in the steady state. An SDK only follows a list. |

The price is that counts are even only statistically: 3,000 clients on 6 nodes have a standard deviation of 4%. With the Zipf distribution of `peak`, the gateways' *load* on 12 nodes has one of
about 17% (computed), where the bots' former round-robin had less. A gateway is about a fifth of a node's CPU, and the planner sees the sum when it places leaders.

## Details that came from failure cases

- **Both nodes must agree.** Nodes learn of a change at different times. A client first asks the new node, and moves only if that names itself first. So two nodes cannot pass it back and forth.
- **A load balancer.** The advertised addresses may be unreachable, and eight connect timeouts would prolong each round of dials by 12 s. Until a client has reached one, it tries one in each round, after the configured ones.
- **A lost site.** In plain rank order the first eight are all in the leaders' site, and overlapping dials would reach the fifth after 3.75 s. After the best two, the list has one node of each other site or rack.
- **A second handshake at each start.** The Go SDK sorts the configured addresses by the same hash, so its first connection is usually the advised one.
- **Handshake storms.** A node spreads a departure over 0.2 ms for each of its clients, and at least 500 ms. A move between equal nodes takes 10 s longer.
- **A feed** cannot move without restarting its batch, so it is not balanced. It leaves only an avoided node, and only after the next has answered. That replaced its polling of routes and of the status.

One mechanism, `client/relocation.go`, replaced the return to the preferred address and the departure from a stopping node. The return used to resend the pending calls, and no longer does.

## Result

Six nodes and `peak --scale 0.2` on 8 cores of a busy machine, one run: a split, a join, a drain, and a restart of each rack. At the end the drained node had no bot, and the other six had 99 to 127 connections, within 16% of their mean. The checker passed, and no session was lost.

**Tests.** `steering/advice_test.go`, `client/relocation_test.go` and `TestClientsSpreadToANewNodeAndLeaveADrainedOne`.
