# The quantities of `inspect descendants` exceeded the item

**Found by** the project's own run of [an incident](../design/corrections.md). It was documented instead of fixed.

**How it showed.** After 40 traced units were merged into a stack of 993, the only quantity of that row was the stack's. An operator who confiscated the listed quantities took clean units too.

**Cause.** The trace follows stacks, and counted no units.

**Fix.** The command replays the effects that it has read anyway, and prints `TRACED` beside `QUANTITY`. The other units leave a stack first, as in a correction. Each stack is replayed only as far as
another needs it. A sort by timestamp would not do, since the operations of one transaction are in several items' records.

**What remains.** The trace still ends at a book, and names the order: `meridian correction plan` follows the fills. A provenance still ends, with a flag, at a settlement of the first two releases, which did not record its fills.
Neither gives a wrong answer. With `--limit`, units from a stack that is not listed are not counted, and the command says so.

**Cost.** One more column, and the listed items' records stay in memory until the end.

**Test.** `TestTracedQuantitiesAddUpToTheItem`, on real nodes. It fails with the fix reverted, and also if `TRACED` repeats the quantity of the stack.
