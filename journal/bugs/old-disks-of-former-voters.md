# Old disks of former voters forked a shard

**Found by** an independent tester (a model), on real processes.

**How it showed.** A shard had the voters A, B and C. C failed and was replaced, and B was drained, so the voters were A, D and E. A and B returned from earlier images, and C with its own disk, while D and E were down.
The three recovered, served stale reads, and acknowledged mints that were gone once D and E started. If A had been drained too, the answer still depended on the node afterwards, and the status was settled.

**Cause.** Recovery asked only voters, and so assumed an intact majority of every *former* voter set. The promise is about the present one, which had lost one disk or none.
The simulator and the recovery model roll back only a minority of the voters that an image names, so neither could reach this.

## Prevention

To A, B and C the case is a power loss of all three, with D and E down. Only other nodes can tell them apart, so a suspect replica now asks *witnesses* for their replica's configuration and the index in their topology.
What was open is how long a recovery without a trusted quorum waits for silent ones:

| option | result |
|---|---|
| 2 s | Built first. It prevents the fork if any informed node is up. With all of them down, the tester's two schedules had 582 and 572 stale reads, and acknowledged over 300 mints each. |
| until all have answered | Not built. After a power loss, one dead node would block every group, and not only its own. |
| 2 s, and longer while the silent ones could be a majority (chosen) | Both schedules had no stale read and no acknowledged mint. An intact majority of the present voters either includes a former voter, which names its configuration, or consists of other nodes. |

**Cost.** A power loss with one dead node takes up to 2 s longer. With two dead nodes, or three with five replicas, groups that have all their voters now wait for `confirm-disk` too.
Nodes that were recorded as dead, or were being emptied, do not count. Witnesses are a node's topology peers and not all nodes, so that a large cluster opens no connection between every pair.

A topology's index blocks a recovery only if no voter's log reaches it. Comparing it with the configuration would block a plain power loss, after which the voters may hold a change without knowing of its commit.

## First contact

A replica that is told of a higher configuration index cannot just give up: it may lag. It needs proof, which is a committed entry of its own at that index, or a leader's commit of an entry appended after the news.

Three things failed on the way:

- A voter of both histories passed each leader's term to the other. One test ended in term 126, and no replica had kept the obsolete files. A replica that has a leader now ignores one from outside its configuration.
- After the obsolete history had ended in term 9, the former voters' nodes did not agree with the others about the lost mints. Their routers ignored the present leader, of term 5. After a failed search they now accept it.
- Images that did not know the present voters' nodes, and whose topology had reached a higher version, never asked them. A node that is not in the topology and makes contact is now a witness.

On real processes, with `confirm-disk` to force the fork, all six nodes gave one answer after the others had started, in both schedules. 4,000 `replica` seeds passed, half of them with every node as a witness.
The simulator has no fault for this case, so Go tests catch its three planted bugs.

## Limit

This was the limit of the fourth release. [history-branches.md](history-branches.md) narrows it.

The fork still starts if every majority of the present voters has a node that the images do not count: one that joined later, was dead or draining in them, or is no witness in a cluster of over nine nodes. No informed witness may be up either.
Its actions are lost at first contact. Indexes do not name their history, so if the obsolete one has changed its members at a higher index by then, it is the other that is set aside.
Topology versions do not either: if the obsolete topology group has committed changes, the nodes' caches mix both, which is a known issue. Both need an identifier of the history in stored formats.

**Tests.** `replica/obsolete_test.go` and `topology/former_voters_test.go`.
