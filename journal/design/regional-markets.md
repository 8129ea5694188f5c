# Regional markets

## Problem

Each item type had one book. A sell at one station filled a buy at another, and the ore arrived there, so hauling was pointless. A trial with a C++ game loop showed that.
Also, goods never reached a hangar that an instance had checked out, because a settlement avoided such containers.

## The slot of a regional book

The options were compared by reasoning. Only the last was built.

| Slot from | Best prices of a type | Load |
|---|---|---|
| market and type | A call to every shard, or a directory of each type's markets. No common instant. | Spreads best. Three SDKs need a new formula, and older ones route wrongly. |
| market | The same | A trade hub is one slot, which no split can divide. |
| type, as before | One unlogged read on one shard, at one instant | The same for each shard as with one global book |

The cost: a type's markets together get one core, as its global book did. The crash that the system must survive is already that case. For the same reason the admission
budget stays per type. With one for each book, a crash in 50 markets would take 50 shares of one shard.

## The ID of a book

`command.BookID` is the market times 2^32 plus the type. Commands, freeze jobs, history records and the history's index stored the type as a varint or in 64 bits already, so
they needed no new field, and a global book has the same bytes as before. Only two keys had exactly 32 bits for it. A regional book's rows have a table of their own, and its entries in an
account's order index a second range, because the contents versions follow the first. That range limits markets to 2,000,000,000. The book's header kept its two cache lines by a narrower count.

An earlier release would drop the high half without an error, and trade in the global book. So gateways refuse a market until cluster version 6, and so does a book's shard.

## Where an item is

The ledger had no notion of that.

| Option | Why or why not |
|---|---|
| The location of the session that leases the account | A checkout with `all_items` would put all of a player's goods wherever the player is. A service has no session. |
| A new field of items | Needs an operation, an effect, and a place in shipments, imports, exports and every SDK. It gives no more safety, because an instance may move an item between hangars anyway. |
| A claim whose key is the hangar | Needs a second transaction, since the ID is not known before the mint, and outlives the item. |
| Any prefix of the attributes that the game chooses | `station=1` would match `station=12`. |
| Attributes `location=N`, then the end or `;` (chosen) | Mints, imports, trades, reads, the history and the exports carry it already. |

Only the outermost container counts, so a hangar that is packed into a ship is nowhere. Goods are delivered only into the hangar itself, because a ship inside it may leave while the order rests.

## Where a market's rule is

A market's books are on all shards, and the goods are on the actor's. The first plan was an immutable registry that gateways cache and compile into the command. It needed a
lookup on a miss, could never correct a location, and would have been outside the simulator. Encoding the rule in the market's ID needs no state, but has no room for a 64-bit location.
The [catalog](../../docs/catalog.md) reaches every shard with a defined switch-over, so the rule is one more list in it. The actor's shard checks it after the order's other guards.

## Delivery into a checked-out hangar

The global market avoids such a container, so that nobody else's fill changes a ship that an instance simulates, and programs may rely on that. In a regional market the fallback would take the goods away
from the station. So there they enter it, the holder gets the notification, and the contents version rises. The settlement already held the container and the lease, so this is one condition.

## Best prices

Idle books are evicted, and a price read would have loaded thousands of them on the apply queue. Keeping each book's top current would cost every order. Instead the top is computed
when a regional book is evicted or its header is written, and a resident book is read directly. Matching does nothing new.

`go test ./internal/ledger/market -run '^$' -bench BestPrices`, one run on a machine with a load average of 30 on 32 cores:

| Markets | Resident books | Evicted books |
|---|---|---|
| 10 | 0.40 µs | 0.17 µs |
| 3,000 | 196 µs | 49 µs |

A price read first closes the expired orders of all the books that it covers. Each such book may need a load, so it counts as 256 orders toward the entry's bound.

## Cost

Instructions for one operation on a global book, from cachegrind, as the difference of two run lengths. "After" is 8ea9cd8 with only the new fields and the new key.

| Benchmark | 8ea9cd8 | After |
|---|---|---|
| `BenchmarkOrders/HotBook` | 5,996 | 6,003 |
| `BenchmarkCancelAndReplace` | 6,195 | 6,218 |

`peak --scale 0.25 --stored-scale 0 --duration 15s` ran side by side with those binaries, and with a third whose compiler put every order into market 7, which the checker therefore did not verify.
The machine had a load average near 90 on 32 cores, so only the numbers of one row compare. They are µs of the ledger's CPU for an action.

| Round | 8ea9cd8 | After | All orders regional |
|---|---|---|---|
| 1 | 138.4 | 137.5 | 143.7 |
| 2 | 116.7 | 118.4 | 116.8 |
| 3 | 160.9 | 161.2 | no result |
| 4 | 174.0 | 175.7 | 171.7 |

The differences of -0.7% to +1.5% are within the noise. The run without a result ended with a dump of a node's goroutines, whose start was not kept, so its cause is unknown. Five later runs of such a binary ended normally. It was probably [a panic in the history](../bugs/lost-failures.md).

## Checks

Each of five planted bugs was caught within 30 seeds. Half of the simulator's seeds trade in three markets. That choice comes from an ID that each seed draws anyway, so the other half kept their traffic.

42 traces of two public matching engines' test suites (593 events, 5,161 fills) were replayed on a three-node cluster, each in markets 0 and 7 of the same commodity in turn. Every fill and every book agreed. Events that
repeat an order ID were skipped, because the ledger assigns IDs. Three more traces need pro-rata allocation or another self-trade rule.

The first version let admission count a read of best prices as a small response, although it can have 270 KiB. That was found by reading.
