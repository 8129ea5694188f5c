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

## As many new messages as were lost

From entry version 9 the receiver notices that case too. Each packet names the timestamp of the last message before it that has one, and the receiver keeps that of the last message that it has accepted.
The new messages are later than the lost ones, so the first packet that reaches or follows that number differs, and is refused before any of it is executed. The same holds for the messages of an obsolete history.

| Option | Result |
|---|---|
| A new leader sends nothing until the peer has answered | Costs a round trip at each election, and a second election loses the evidence |
| A hash of the last message | A packet that starts after it has no evidence, and pings are all alike |
| A running checksum of all messages | Was the plan. But messages hold error texts, which two builds may word differently, and a wrong verdict closes the channel for good |
| The last timestamp (chosen) | Follows from the rules alone, and needs no common start at an upgrade |

Lost messages without a timestamp, such as an abort, that are replaced only by others without one still pass: in `TestKnownIssueReplacedMessageWithoutATimestampIsUnnoticed` an abort is taken for a lost ping. The lost entries stay lost: the cluster needs a restore, as before, but now says so.

**Cost.** 10 bytes a packet. `BenchmarkMessage` took a median of 222 ns a message with stamps and 191 ns without, in five runs on a busy machine, for both ends together.

**Tests.** `TestChannelClosesOnceItsPeerReplacesAMessage`, which fails without the stamps. `TestDeliveryIsExactlyOnceAndInOrderOverFaultyLink` shows that loss, reordering, restarts and an upgrade of either end cause no wrong verdict.
