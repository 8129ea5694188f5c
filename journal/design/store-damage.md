# Damaged files of a store

## Problem

Only an error that Pebble marks as corruption rebuilt a replica, and Pebble marks few. A table that was missing or one byte short stopped
the node at every start. Without the manifest marker Pebble created an empty store and deleted the tables. A shortened manifest silently undid commits.

On 6646bba, `TestDamageOfAClosedStoreIsReportedOrHarmless` fails in 10 of its 42 cases that apply there, `TestDamageOfAnOpenStoreIsReportedOrHarmless`
in 8, and `TestManifestOfAnyLengthUndoesNoCommit` fails too. With real processes, in
`TestNodeStartsAndRebuildsOnlyTheReplicaWithADamagedFile`, the node exits at the first case.

## Choice

Matching Pebble's messages would break with its next version. Instead, every error of its `Open` is damage unless it is a system error
other than a missing file, a held lock or a later format version. A rebuild for those would fail again, on every replica of the node.

Pebble cannot tell a shortened manifest from a torn tail. The host's checkpoint index catches most such cases, but not a restored replica
before its first checkpoint. An empty file, `committed-N`, now names the last commit. It is renamed after the manifest is synced, so it
needs no sync of its own: whichever name survives a power loss is a lower bound.

A first test truncated a table in place, and two replicas were rebuilt: after a split they share it through a hard link.

## A restored replica that loses its rows

Until its first checkpoint, a restored replica was complete if its `rows` directory existed. An emptied one opened as a new store, and the shard started empty from its genesis.
The restore is now repeated unless the store has had a commit. If the backup is gone too, the replica counts as corrupt and is rebuilt from its peers.
`TestRestoreReplacesLostRows` fails on the earlier code for a missing directory, an empty one and an empty store.
