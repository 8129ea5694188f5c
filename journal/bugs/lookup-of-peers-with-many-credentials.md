# The lookup of peers had 2 s for all credentials

**Found by** a developer (a model), by reading. Reproduced on four processes, of which one had missed 7 MB of credentials and started behind a slow link.

**How it showed.** The lead was that such a node finds no peer at a new address. It did find them, although none of its lookups could finish.
But the first node, started from an image from before the formation, has no other way to get a topology, and never got it. Its search also concluded that no cluster exists, which allows a second formation.

**Cause.** Twice a second, the node asked every seed for all changes, with a timeout of 2 s.

**Fix.** It asks all seeds without the credentials, which is enough for the addresses and shows that a cluster exists. It downloads the whole changes from one seed at a time, and doubles the timeout whenever that expires.
A first version also downloaded while a peer was sending the same changes [in parts](../design/topology-in-parts.md), and was no faster than before for an unmoved node.

| The node | Link | Ready before | After |
|---|---|---|---|
| The first node's image | 10 Mbit/s | Not after 90 s and 113 MB | 20 s, 23 MB |
| Its peers have new addresses | 10 Mbit/s | 22 s, 21 MB | 7 s, 7 MB |
| | 2 Mbit/s | 66 s | 75 s |
| It has a new address too | 10 Mbit/s | 23 s, 21 MB | 14 s, 16 MB |
| | 2 Mbit/s | 86 to 110 s, in four runs | 105 to 116 s, in three |

The other cells are single runs, on a busy machine. At 2 Mbit/s the fix gains nothing and may cost a tenth; the node receives three times the changes either way, which was not examined.

**Cost.** A second connection for a lookup that finds changes. A seed of 57a4dd7e sends the credentials regardless.

**Test.** `TestFirstNodeFindsItsClusterBehindASlowLink`, in simulated time.
