# Load balancers, proxies and advertised addresses

Four faults that only a real deployment shows. Each had a script on real processes.

| fault | cause | fix | result |
|---|---|---|---|
| gRPC health checks failed on a reused connection | A connection without a token is closed after 10 s, 128 calls or 128 KiB. A check every 5 s coincided with the close | A finished check postpones the close by 130 s, and takes back its call and its input | 500 of 500 checks pass |
| `curl` could not verify a load balancer's address | A certificate had only its node's hosts | The addresses of `init` are in the cluster's settings and in every certificate; `--certificate-host` adds later ones | The script passes |
| nginx delayed a feed's record by 9.8 s | It buffers responses | The header `X-Accel-Buffering: no` | 0.05 s |
| A wrong `--advertise` went unnoticed | Nothing used it until a client did | See below | Three kinds are reported |

**Health checks.** Crediting a fixed number of bytes for each check was rejected: a caller could then buffer the difference on other streams without bound. The count is reset only if the connection has no other call.

**Certificates.** Issuing one for whatever name the client asks needs no setting, but a client that dials an IP address names none.

**nginx 1.22** offers no TLS 1.3 to its upstream by default, so the script failed with and without the fix until its copy got `proxy_ssl_protocols TLSv1.3`.

## Who checks an advertised address

Clients now move to the advertised addresses, so a wrong one matters more.

| checker | why not |
|---|---|
| The node itself | A loopback address passes. A port that a container runtime publishes is often unreachable from the same host only |
| `meridian status`, at each call | One attempt cannot tell a wrong address from a node that is restarting, and a dropped packet delays the command |
| Its peers, in the background (chosen) | One handshake a minute for each pair that shares a shard. They report after two failures between which the node was running |

A node without replicas has no such peers, and is checked once it gets one. An address that only the nodes can reach is not found.

## Kubernetes

The guide had one StatefulSet for each zone, because a pod could not learn its zone. Then nothing keeps two of them from rolling out at once. Since 1.35 the pod gets its host's zone label, and one StatefulSet
does both. On an earlier version the variable is empty, which used to mean "the machine's name" and would have ignored the zones for good. So a new node refuses an empty `--rack`.

A real API server (1.34) validates the manifests in 3 s, and found a misspelled field that was planted to test it. **No pod has run**: neither the Job nor the zone label is tested.
