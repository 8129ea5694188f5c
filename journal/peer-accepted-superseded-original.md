# A peer accepted the original of a copied node

**Found by** the developers (models), by reading and by modelling copies in the simulator. [node-identity.md](node-identity.md) has the design.

**How it showed.** A peer that had never met the copy, or had lost its `lineages` file, accepted the original. So did any peer, through a detour whose
relay had not met the copy. One replica could then vote twice. No loss was ever observed.

**Cause.** A node learned of a lineage only in a handshake with that very process, and a frame on a detour had no handshake.

**Fix.** A frame on a detour carries its source's history and the lineage that it is meant for. That part comes from unreleased work, which waited for
the disk inside the frame's handler. Now the frames of a new lineage are dropped until it is saved.

Each handshake also passes on which lineages of third nodes are superseded. Such a word replaces only a lineage that it names as superseded, so an old
one cannot displace a running process. A peer that has lost its file is suspect, and must reach a quorum before it votes, so it is told in time.

**What remains.** A peer that has opened no connection to the copy, or to any node that knows of it, since the takeover still accepts the original. Nothing
has told it otherwise. The copy votes only after a majority of each group has met it, so such peers form a quorum with the original only after members have changed.
`TestKnownIssuePeerThatHasNotHeardOfTheCopyAcceptsTheOriginal` shows the acceptance.

**Cost.** About 10 bytes for each lineage of the source in a frame on a detour, and for each lineage of every node that has rebooted in a handshake. The node protocol changes.

**Tests.** `TestDetourDoesNotPassTheFence`, `TestPeerThatNeverMetTheCopyRefusesTheOriginal`, `TestAnotherNodesWordReplacesOnlyALineageThatItNamesAsSuperseded`.
