# A lossy rack with half of the nodes kept its leaders and clients

**Found by** an independent tester (a model) of the transport.

**How it showed.** With racks a, b, c, c and 10% loss around c, calls waited 17.2 and 9.3 s.

**Cause.** The [rule for a lossy node](lossy-node.md) compared counts of lossy links, and every node had two.

**First fix.** A node is also lossy if its other links reach the majority of no shard, while its peers can serve all shards without loss. Calls still waited
2.8 and 2.4 s, above the target of 2 s.

**The remainder** had five causes, which a log of the clients' failovers showed.

| Cause | Fix | Longest wait of each run afterwards, s |
|---|---|---|
| Late replies kept arriving over the lossy links. Each ended a client's failover, and doubled its timeouts | A node that mutes itself fails its calls in flight | 1.8 and 2.5 at the start of the loss |
| The other nodes waited 0.5 to 0.8 s for their election timeout | Its next stamp says that it is muted, which counts as a closed connection | 1.2 and 1.4 at the start, but 5.8 later |
| A lossy link delivered no stamp for over 3 s, and then did not count. The node ceased to be lossy, and its clients returned | It stays lossy while it has a lossy link and lacks a majority, and a peer lacks none | 1.3 to 2.5 in eight runs, from here on over the whole 30 s of loss and its end |
| Both lossy links stalled. Late acknowledgements probably let a muted leader answer some calls, which kept its clients | The report of a lossy link counts for 15 s. A muted node drops the Raft frames that it receives | 1.2 to 1.8 in eight runs |

Each row includes the earlier ones. The load average on 32 cores was 30 to 50 for the last row, and 85 to 160 for the others, so the last gain may be partly that of a quieter machine.
One run of the third row waited 2.4 s just after the loss had ended, while a catch-up passed a relay on the only good link. That was not changed. The last eight waited at most 1.0 s there.

**Cost.** A flag in each stamp. A node that has been lossy stays without clients and leaders for as long as one lossy link leaves it without the majority of some shard. Idle links [do not count](recovered-node-stays-isolated.md).

**Tests.** `TestHalfWithoutAMajorityIsLossy`, `TestNodeThatBecomesLossyFailsItsCallsAndTellsItsPeers`, `TestHalfStaysLossyWhileOneOfItsLinksStalls`,
`TestHalfStaysLossyWhileAllItsLossyLinksStall` and `TestMutedNodeReceivesNoRaftFrames`.
