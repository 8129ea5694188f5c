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
The [catalog](../docs/catalog.md) reaches every shard with a defined switch-over, so the rule is one more list in it. The actor's shard checks it after the order's other guards.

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
