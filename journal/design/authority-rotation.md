# Rotating the authority

**Problem.** Every node's disk holds the key of the certificate authority and the token key. After the loss of one disk, the only remedy was a restore into a new cluster.

## Clients' trust

| option | verdict |
|---|---|
| Cross-sign the new authority with the old, so that no file changes | Impossible: the existing roots have a path length of 0. It would also leave every client trusting the leaked key for good. |
| Clients learn the new root over their connection | The holder of the old key could teach them one too, and a restarted client would read the old file again. |
| Choose the certificate by the name that the client asks for | `curl` and browsers ask for a host name. |
| The operator rewrites each file with both roots, and the nodes switch afterwards (chosen) | The tokens have to be replaced anyway, so it is the same step. |

## Three steps

Two steps, "trust both" and "trust the new one", lock out a node that misses the second: it still presents the old certificate, and so cannot connect to learn better. So peers present the new certificate
one step earlier, and no step starts before every node has stored the previous one. Then any two nodes accept each other.

| step | trusted | tokens and peers' certificates | client port |
|---|---|---|---|
| distributing | both | old | old |
| overlapping | both | new | old |
| single | new | new | new |

The keys travel in the topology, which already reaches nodes that were down. A node copies them into its identity file, because a damaged cache is ignored, and it would then fall back to the first keys.

## Found while testing

- A node that returns from an image before the rotation refused a new token with code 102, which ends a live session. It now gives a retryable code for a generation that it does not have. Found by reading a failed test whose own cause was another.
- A forced finish with the operator's old token would cancel its own call, and lock out the operator. It is refused.
- The generation that a token claims is signed by the very key that may have leaked. The verifier replaces it with that of the key that matched, and a reissue signs the stored credential, not the token's claims.

## Limits

Whoever uses the old key *during* the rotation, as a node or with a forged join token, receives the new one too. No scheme without a second secret prevents that.
The check before the finish sees open connections and reissued files, but not a service that was never given its new file and has no call in flight.

One test on real processes takes a rotation through a killed node, a restart of all nodes and a join, with payments from the overlap on. It passed 12 of 12 runs at a load average of about 50.
