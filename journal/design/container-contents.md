# The contents of traded and checked-out containers

## The problems

- A buyer read a box with 1,000 ore, the seller took the ore out, and `NewTrade` committed. The box's `version` ignores its contents.
- An instance moved cargo from the hangar into a checked-out ship. A service then removed it, and the ship's kill failed with 403.

The three cases of `internal/verify/acceptance/containers_test.go` were run on 6646bba. The trade after a change committed, on one shard and
across shards. Across shards, a racing trade and removal both committed. The service's removal of cargo committed in both placements.

## A precondition on contents

Existing programs pass `NewTrade` only the container, so the value must be a field of the item that a read returns. Only the chosen
option was built; the others were rejected by reasoning.

| option | why not, or why |
|---|---|
| Raise the `version` of all ancestors | It changes the meaning of `version`, and two mints into one hold would conflict. |
| Require the account's inventory version | Any loot would reject a trade. |
| A digest of the subtree, computed by each read | It stores nothing and leaves writes alone. But one page of a large account would walk all the account's items on the leader. The seller also chooses both states, so it needs a cryptographic hash of 128 bits. |
| **A counter for each container** | It is exact. A read costs one range scan of the index, and a write one increment for each of at most 7 ancestors. |

The counter is an entry of the account's index, so checkpoints, deltas, splits and backups carry it with no new format. An absent entry
means 1, which covers stored items and all that never had a change inside. The counter does not travel with a container: it starts again at 1,
and the precondition also needs `version`, which a change of owner raises. Votes and effects are therefore unchanged.

Increments commute, so the counter has its own holds: changes are compatible with changes, and checks with checks. One case needs more. An
item can come back from another shard before its departure is applied, and its old container then looks empty. Deleting that container would
leave the late increment without an item, so a change of a container waits for its pending increments.

Entries of version 2 increment nothing, and their logged reads omit the field. A plan that was reserved before the upgrade and commits
after it increments nothing either. It blocks every read of the items that it changes until then, so no buyer can see them in their old state.

`BenchmarkActions`, in ns, median of 3 runs of 600,000, both builds at once on a machine that was busy with other work. Most of its items are in a
container. It does not call `Warm`, which prefetches the index in a shard, so the cold columns include cache misses that a shard overlaps.

| action | 100 accounts, before | after | 200,000 accounts, before | after |
|---|---|---|---|---|
| payment (unchanged code, so this is the noise) | 322 | 246 | 1,180 | 1,133 |
| consume | 543 | 665 | 3,278 | 4,092 |
| mint 3, then burn 3 | 1,546 | 1,892 | 8,777 | 10,688 |
| reserved trade and its reversal, without preconditions | 3,094 | 3,364 | 10,285 | 12,050 |
| read 50 items | 1,335 | 1,468 | 5,229 | 5,742 |

That is 0.1 to 0.2 µs for each transaction on contained items with a warm cache, and up to 1 µs with a cold one. No action allocates. Each item
in a response grows by 2 bytes.

## Checked-out contents

| option | why not, or why |
|---|---|
| Add the moved subtree to the lease at each move | Every way into a container needs its own rule, `Return` of an inner item must be refused or ignored, and cargo that the first release left in a ship stays exposed. |
| **An item is checked out if the lease lists it or an ancestor** | One rule covers every way in, and stored state. The lease's list changes exactly as before. |

The walk of at most 7 ancestors runs only for an unlisted, contained item of an account with a live lease, in a read or in an action that does
not name the lease. It waits if a reserved plan may be moving an unlisted ancestor.

## Tests

`TestResultsMatchSerialReplay` derives contents versions by comparing each account before and after a command, and passed 40 seeds. The
simulator catches the planted bugs `contents-version-skips-ancestors` and `container-does-not-check-out-contents`.
