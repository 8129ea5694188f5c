# Over 64 MiB of credentials stopped a cluster, and blocked its restore

An independent tester (a model) of upgrades, restarts and rotation created 10,700 credentials with full scopes, 69 MB, while one node was down. After that node's restart every action through the others got code 202. A restore of such a cluster never started its shards.

**Cause.** The topology's changes traveled as one frame, and its first version as one log entry. The transport drops a frame above 64 MiB. Each peer encoded the whole update again for every message of the stale node, until its own freshness expired.

**Fix.** Changes with over 3 MiB of credentials travel in parts, and a restore logs over 60 MiB in parts: see [the design](../design/topology-in-parts.md).

**Cost.** Two fields in a message. The response to a request waits until the sender has the last part. 57a4dd7e still gets its update whole, at most once a second, and cannot run in a cluster whose first version was logged in parts, which it could not restore either.
With the tester's script the restarted node was ready after 2 s.

**Tests.** `TestNodeReceivesMissedCredentialsInPartsWhileTheyChange`, `TestFirstVersionWithLargeCredentialsIsLoggedInParts`.

## Memory after a restore

**Open.** A tester (a model) once saw 2 GiB on the restored nodes, under a limit of 512 MiB. One more run repeated it: all three peaked at 2,000 to 2,150 MiB, and had 710 to 860 MiB after 40 s. The original nodes had peaked at 570 MiB.

Heap profiles of a joined node show two causes:

- Each restoring replica opens the backup, whose JSON manifest has all credentials. Reading, decoding and digesting it allocated 1.9 GB.
- The live heap stays at 540 MB: 225 MB for the 3.4 million ranges of the topology, as much for the first version in the node's identity, and 66 MB for the encoded checkpoint.

No fix was attempted. The peak needs a manifest without the credentials, which is a new format, or a decoder and a digest that stream. Dropping the identity's copy would not lower it enough. The restore completes, and the memory limit is documented as a target.
It has no test, since it shows only in the resident memory of a run that takes over a minute.
