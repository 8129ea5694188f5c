# One process for each node ID

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

A copy of a data directory has the node's ID, its key and its replica IDs. The copy had no position file, so it recovered as an old disk
does, and then voted beside the original, which never became suspect. Two processes can cast one replica's vote twice in a term. They
need not even overlap: an original that restarts after its copy has run has a position file that vouches for a disk which lacks the copy's promises.

The position file was also named after the data path alone, so containers with one `/dev/shm` overwrote each other's.

## Options

| option | why not, or why |
|---|---|
| Recognize a copy by its inode or machine ID | A cloned machine has both, and a moved directory is legitimate. |
| Refuse a second connection while the first is alive | A paused or stopped original looks dead, and returns later. |
| Register each start in the topology group | After a power loss that group needs the same nodes in order to recover. |
| Lineages, stored by the peers | Chosen. It needs no majority, and adds nothing after the handshake. |

These were compared by reasoning; only the last was built. The newer lineage wins, because only it is suspect and so safe with an old
disk. A probe of the declared address comes first, so that a copy does not displace a healthy original.

It costs one synced file when a peer's new lineage is first seen, shared by concurrent handshakes, and up to 1 s at a start after a
reboot if the declared address drops packets. A failed write of that file is logged and repeated, and does not refuse the peer: a node must restart on a full disk.

With five replicas, or after members change, a voter may have met neither process. The copy sends the lineages that its directory lists, which covers
that voter once it meets the copy.

## In the simulator

A node can have a second machine, which gets the frames for its ID. Both run the production registry, under a model of the handshake. Only the seeds with that fault do,
because the fence drops the frames that outlive a reboot, which the other seeds need. With the fence disabled, a term has two leaderships within the first few seeds.

Modelling it showed that the fence covered only connections. A detour's relay vouched for a frame's source, so the original could vote through a relay that had
not met the copy, the copy could recover without its peers storing its lineage, and a vote for one could reach the other. A frame on a detour now has 9 bytes more, and 8 for each of its source's
lineages. Dropping the frames of an unknown lineage would need no list, but would leave a node that reboots during a cut without its detour.
`TestDetourDoesNotPassTheFence` fails without the header.

The header was applied again, and handshakes now pass lineages on: see [peer-accepted-superseded-original.md](../bugs/peer-accepted-superseded-original.md). Before that:

Not built: passing lineages on in probe replies and invitations. A peer that has not met the copy, or has lost its file, still accepts the original until it does meet it. That matters only if the
original has reached no other peer since the takeover, and the two form a quorum. The simulator counts a node with a copy as a lost disk, so with three replicas it does not try that.

## The first release's position file

Ignoring it would be safe, but every replica would be suspect after the upgrade, and a cluster with one dead node would wait for an operator.
It is used only if it names the log's own incarnation, never to set a log aside, and it is deleted so that it cannot vouch for an old image later.

## The lock of the position file

A node that was restarted after SIGKILL and `wait` once found its own position file locked. `flock` belongs to an open file description, and the
mapping referred to the same one. A process that reads `/proc/PID`, as `ps` does, keeps the address space, and so the lock, after the owner is reaped.
A small program that locks, maps and is killed showed it:

| mapped descriptor | reader of `/proc/PID/smaps` | lock still held after `wait` |
|---|---|---|
| the locked one | no | 0 of 40 |
| the locked one | yes | 26 of 40 |
| a second one | yes | 0 of 40 |

The mapping now has its own descriptor. A supervisor may also restart a node without waiting for the exit, so a node waits up to 10 s for this
lock and for that of its directory.

## Stalled leaders

`status` took a leader for availability. The leader of an idle shard logs a tick every 250 ms, so an applied index that stands for 2 s
covers a hung disk, state machine or host loop alike. The agent measures it from the published status, outside the commit path.

## Confirmation on 6646bba

| test or run | result on 6646bba |
|---|---|
| `TestCopyOfARunningNodeDoesNotStart` | The copy starts, and runs until the test's timeout. |
| `TestOriginalIsFencedOnceItsCopyHasTakenOver` | The original never exits, whether it was paused or stopped. |
| `TestShardWhoseLeaderCommitsNothingIsNotAvailable` | `available: true` while all disks hang. |
| Three processes with one data path, under `/proc/self/cwd`, stopped cleanly and restarted | Two set their logs aside, and the cluster is unavailable. |

The same three directories, restarted twice with the new binary, set nothing aside. With separate paths, two of three upgraded nodes commit without the third.
