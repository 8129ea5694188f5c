# One cluster version for all formats

## Problem

[The first design](rolling-upgrades.md) had one number for frames, entries and checkpoints. Since then these had got numbers of their own: protocol 5, entries 4, data 1, manifests 3
and backups 2 in 6d71639. The next releases will change each of them, and this binary is the old side of those upgrades, so it cannot be amended afterwards.

## Options

They were compared by reasoning, and only the chosen ones were built. The two steps of the switch are unchanged.

| Question | Rejected | Chosen |
|---|---|---|
| Numbers | Renumber all formats to one. Stored data has the old numbers for good. | A table from the cluster version to the formats. |
| How a package asks | A global, which the simulator's nodes would share. An option, which writes the wrong format wherever it is forgotten. | `Runtime.ClusterVersion`, which every package already has. Its zero value is the oldest version. |
| What a node confirms | The cached topology, as before. A node ignores a damaged cache, and the old binary would then take new files for damage and set them aside. | The data version in the write-ahead log, which therefore rises with every version. |
| The protocol | One preamble for each protocol. It is not authenticated, so it cannot make a node exit, and a refused binary would not learn why. | A fixed preamble, and after TLS a greeting of three bytes: the connection's version, the binary's latest, and the required one. The dialer chooses, so it adds no round trip. |
| A shard's lowest version after a restart | Infer it from the manifest's format. That fails for a release that changes only the entries. | The manifest stores the highest version of an entry. |
| A join to an earlier release | A field of the request. That release ignores it, and registers the node. | A call before the join, which that release lacks. |

The cost on the commit path is three atomic loads for each entry. It was not measured.

## Checks

`TestRollingUpgradeKeepsEveryPromise` took 80 to 98 s on a busy machine, and checked 112,000 to 224,000 steps. A node misses the first step while paused and returns with the
old binary, and all nodes are killed between the steps and after the second. The same scenario passed once with a commit of this release in `rollingReleases`, which has the same
version and so no switch. No two real releases with different versions exist yet.

At 6,000 actions/s, three nodes were upgraded to the synthetic version and rolled back in one run of `meridian bench`, with `binary` in two `restart_nodes` faults. The worst
window had a p99 of 35 ms, no session was lost, and the checker passed 958,010 steps. Other work kept the machine's load average near 35.

## Failures

- The old binary restored a backup from after the switch without an error, because no cut recorded its version. The scenario's last step showed it.
- An old binary that replays to a time read that time from entries that it does not know, and could have stopped early without an error. Reading the code showed it. It now fails on such an entry.
- A later change made nodes refuse a certificate without a formation. The probe for an earlier release used that check, and so found none. The tests that build the released binaries showed it.

## A binary runs at every version from 4

The first rule was that a binary runs at its own version and the one before. With version 6, a stopped cluster of 3ff4562 would then have refused to start, although the data of every release must open in every later one.

| option | cost |
|---|---|
| Refuse, and name the release to install first | An operator needs an old binary to open old data |
| A migration with all nodes stopped, as for the first three releases | A second path to test, which must detect that no old node runs, and a planned stop |
| Keep writing version 4 (chosen) | The eight conditions on version 5 stay, and CI upgrades from one more release |

`finalize-upgrade` then goes from 4 to 6 in one switch, since every condition is "at least this version".
