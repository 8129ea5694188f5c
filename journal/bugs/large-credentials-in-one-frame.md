# Over 64 MiB of credentials stopped a cluster, and blocked its restore

An independent tester (a model) of upgrades, restarts and rotation created 10,700 credentials with full scopes, 69 MB, while one node was down. After that node's restart every action through the others got code 202. A restore of such a cluster never started its shards.

**Cause.** The topology's changes traveled as one frame, and its first version as one log entry. The transport drops a frame above 64 MiB. Each peer encoded the whole update again for every message of the stale node, until its own freshness expired.

**Fix.** Changes with over 3 MiB of credentials travel in parts, and a restore logs over 60 MiB in parts: see [the design](../design/topology-in-parts.md).

**Cost.** Two fields in a message. The response to a request waits until the sender has the last part. 57a4dd7e still gets its update whole, at most once a second, and cannot run in a cluster whose first version was logged in parts, which it could not restore either.
With the tester's script the restarted node was ready after 2 s.

**Tests.** `TestNodeReceivesMissedCredentialsInPartsWhileTheyChange`, `TestFirstVersionWithLargeCredentialsIsLoggedInParts`.
