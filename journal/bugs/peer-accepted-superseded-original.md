# A peer accepted the original of a copied node

**Found by** the developers (models), by reading and by modelling copies in the simulator. [node-identity.md](../design/node-identity.md) has the design.

**How it showed.** A peer that had never met the copy, or had lost its `lineages` file, accepted the original. So did any peer, through a detour whose
relay had not met the copy. One replica could then vote twice. No loss was ever observed.

**Cause.** A node learned of a lineage only in a handshake with that very process, and a frame on a detour had no handshake.

**Fix.** A frame on a detour carries its source's history and the lineage that it is meant for. That part comes from unreleased work, which waited for
the disk inside the frame's handler. Now the frames of a new lineage are dropped until it is saved.

Each handshake also passes on which lineages of third nodes are superseded. Such a word replaces only a lineage that it names as superseded, so an old
one cannot displace a running process. A peer that has lost its file is suspect, and must reach a quorum before it votes, so it is told in time.

A handshake alone left a gap: a node whose connections were older than the takeover could become a voter without hearing of it, and enough such voters could form a quorum with the original.
A node now also writes the supersessions that it has learned since, before its next frames on each connection. A voter that knows of a later change of members has received a frame from a node that knew of the copy.

**What remains, and why no fix exists.** A peer that has received nothing from the copy, or from any node that knows of it, still accepts the original. It has received the same bytes as in a run
without a copy, in which the other nodes are down. In that run it must accept the node, or two of three nodes could not work. `TestKnownIssuePeerThatHasNotHeardOfTheCopyAcceptsTheOriginal` shows the acceptance.
By reasoning, such peers have no quorum with the original: the copy votes only after a quorum without it has met it, and each later configuration reaches a voter through a node that knows. The exception is a peer whose
process ends before it has saved what it was told, and which then reaches only the original and others like itself.

**Cost.** About 10 bytes for each lineage of the source in a frame on a detour, and for each lineage of every node that has rebooted in a handshake and once on each connection in use. The node protocol changes.

**Tests.** `TestPeerThatWasConnectedBeforeTheTakeoverRefusesTheOriginal`, `TestDetourDoesNotPassTheFence`, `TestPeerThatNeverMetTheCopyRefusesTheOriginal`, `TestAnotherNodesWordReplacesOnlyALineageThatItNamesAsSuperseded`.
