# A leader read an archived record again on its apply queue

It was a known issue, left by [the fix for logged repeats](logged-repeats-stall-a-shard.md).

**Cause.** A service's action under an instance's request ID must be executed, so the leader logs it after its lookup. The duplicate check then read the same record from the archive, and the shard applied nothing meanwhile.

**Fix.** A lookup leaves the archived records that it reads in a cache of the node, which only the duplicate check uses. Followers apply the leader's delta.
With 100 ms for each read and 100 such actions from 8 connections, the longest new mint took 0.16 s instead of 1.05 s (three nodes, one run each on a busy machine).

**What remains.** A replica that executes the entry itself, in a replay or without its delta, still reads the archive. So does the leader for a record above 64 KiB, or one that another has displaced.
Logging the lookup's records with the action would cover those, but changes the entry format, and was not tried then. [Cluster version 5 does that](../design/request-id-lookups.md).

**Cost.** 256 records, at most 16 MiB, on a node.

**Test.** `TestLeaderExecutesActionUnderTheArchivedIDOfASessionWithoutReadingTheArchive` fails without the fix.
