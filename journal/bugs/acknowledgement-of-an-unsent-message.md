# The acknowledgement of an unsent message

**Found by** the author (a model) of the stored formats, who left it as a limit ([stored-formats.md](../design/stored-formats.md)).

**How it showed.** By reading. A shard that has lost committed entries, through the first release's bug or `confirm-disk` on an old disk, gets packets that acknowledge more than it has sent. It logged and ignored them.

**Cause.** The shard went on numbering its messages from where its log ended. The peer discarded them as duplicates, and once the numbers had caught up, its acknowledgement removed them from the outbox.
So one lost entry silently lost later messages too, with the goods in them.

**Fix.** From entry version 4, the first such packet closes the channel, in the replicated state. Nothing more is sent or accepted on it, so new messages stay in the outbox, and each shard treats the other as silent.
Their other channels, and the nodes, go on.

Stopping the node was rejected, because every replica would stop at the same entry, with all other shards of those nodes. Renumbering the outbox was rejected too: nothing says which of its messages the
peer has executed, and the peer has discarded those that this shard forgot receiving.

**Limit.** The lost entry stays lost. A shard that has sent as many new messages as it lost before the peer's first packet arrives has no evidence, and neither has one that got past that point under an earlier release.

**Cost.** The two shards share no transaction until the cluster is restored. A checkpoint marks a closed channel with a bit above its shard ID.

**Test.** `TestChannelClosesOnceItsPeerAcknowledgesAnUnsentMessage`.
