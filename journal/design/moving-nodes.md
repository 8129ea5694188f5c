# Nodes at new addresses, and containers

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

A node learns addresses from the topology, and reports its own to the topology's leader. If all nodes move, no leader can be elected. Three nodes of the first
release that restarted at new addresses, with `--join` naming one, were still unavailable after 15 s.

## Options

| option | against |
|---|---|
| Dial the port after each `--join` address | `--peer-listen` and `--peer-advertise` can be anything |
| Require stable DNS names | A cluster that was created with IP addresses could never move |
| Ask each seed for its own address only | Replicas that rebooted need all their peers, so `--join` would have to name every node |
| **Exchange all known addresses with the seeds** | Chosen. Each address carries the time since its node stated it, so the latest wins without a common clock |

The exchange starts after 500 ms and ends when the topology's leader answers, so a node that finds its peers makes none. A node signs its own token for it, because the one
that it joined with may have expired. An address is only a hint: the certificate still decides who answers. Three moved nodes were available 1.3 s after their start.

## The image

**The Dockerfile has not been built**, and the `docker` commands and the Kubernetes settings of docs/containers.md have not been run: no container engine was available.
Debian's Buildah 1.28 reads the file, but stops at its first line, because the machine had no container registry for `golang:1.26`.
The build's commands were run by hand, and gave a root of 52 MB. Three nodes then ran in it as user 65532, with `unshare --root`, a bind mount as the volume, and a private network.

| step | result |
|---|---|
| `init`, then three nodes with `MERIDIAN_JOIN_TOKEN` | Available |
| All restart at new addresses, with one seed and no token | Available |
| One node is down and another restarts, with the same `/dev/shm` | Available |
| The same with a new `/dev/shm` | Not available, as documented |
| `/dev/shm` on ext4 | The node warns, and keeps no position |

The last is new. A position on a volume would be rolled back together with the data, and would then vouch for an old disk.
