# Account storage

## The problem

An action has about 2 µs of execution on each replica. One random Pebble read or write costs 10 µs or
more, so an action cannot do either. The world has 2 billion items, of which about 24 million belong to
players online. Most accounts have some 50 items and a few have millions. The store must take under 30
bytes an item, and a checkpoint must not stop the shard.

All timings here are from a 32-core AMD EPYC guest that other jobs were using; repeated runs differed by
up to 40%. They come from `go test -bench . -cpu 2 ./internal/economy`.

## Layout

The first three options were rejected on these estimates and not built.

| option | 50-item account | million-item account |
|---|---|---|
| A row per item | 35 to 46 bytes an item, and a write per changed item | fine |
| One value per account | one read | every checkpoint rewrites megabytes |
| Pages, with a directory in the account's row | one read | the directory, 4,000 entries, is loaded and rewritten with any change |
| **Pages keyed by their upper bound, the last one inside the account's row** | one read | one seek per page touched; no directory |

Pebble already is an ordered index, so the first row above a key is that key's page. This works because
a changed page stays in memory until its checkpoint is durable: whatever is not resident is stored as it
is. Pages split at 256 records and merge below 64, as a function of the operations alone, so replicas
with different memory limits store equal bytes. The tests compare them at every checkpoint.

The same structure holds an account's other wallets, claims and order index, none of which has a bound.

A split at the end of a page first left the page full and started an empty one, which is ideal for
ascending IDs. Review showed that descending arrivals would then create a page per item. The split now
leaves the page seven eighths full.

In memory a record is 32 bytes with no pointer, in one sorted array per page. Attributes, and the rare
quantity or version beyond 32 bits, are in a second array. Records were 40 bytes when this page's timings
were taken; [apply-path.md](apply-path.md) has the later work. The collector scans none of the items. Before accounts and pages came from slabs, a forced
collection of 200,000 accounts with 12 million items took 155 ms on two threads, sweeping included.

| measure | result |
|---|---|
| On disk, 4 million accounts of 50 items, a tenth with 16 to 64 random bytes of attributes | 11.8 bytes an item, Pebble included |
| That import, on one shard, with its checkpoints inline | 35 µs an account, 141 s; the peak was the 256 MiB limit |
| Resident, 60 items an account | 52 bytes an item, all overhead included |
| Encoding a dirty account that is not in the CPU cache | 3.1 µs |
| Moving a container inside an account of a million items | 6.8 µs resident; 77 µs after opening the shard afresh on in-memory rows |

## Finding a container's contents

Links from container to child would double the records of a typical account and add a second search to
every loot. An account with one page has none and scans the page. It gets links when it first outgrows
the page. Most scans are for items that contain nothing, so the account keeps a 64-bit filter of the IDs
that are containers, which each full scan rebuilds. That alone took a handoff of three containers from
8.3 to 4.4 µs. Its effect on burns and trades was within the noise.

## Checkpoints

Copying dirty accounts at the start of a checkpoint would pause the shard for as long as encoding them:
about 0.1 s for 33,000 players. Instead the start only swaps two lists. A row is encoded when the
background steps reach it, or just before its next change. The unit is the page, so a change to a large
account never encodes more than the pages that it touches.

Supply counters are stored 32 assets to a row. With a row each, 10,000 types and a few reasons would
have outnumbered a shard's dirty accounts.

## Reservations

The busiest player has 1,400 actions a second, and a cross-shard action holds its reservation for about
10 ms. A lock per account would allow 100. So holds are per item row, per claim and per wallet, and they
are counts and sums: releasing one of 3,000 pending deposits costs the same as releasing the only one.
Reserving and releasing a payment adds about 0.1 µs.

An item can come back to an account before its departure is applied there. Making the arrival wait can
deadlock, so it overwrites the row, and the departure deletes a row only at the version that it reserved.
Two consequences were not in the first design:

- Commit cannot re-execute the operations, because the row may no longer be the one that was evaluated.
  The plan records final rows and effects instead.
- Overwriting loses the old row's quantity while the history still lacks its departure, so an audit at
  that instant would find a shortfall. The old row is kept as a displaced entry until the departure.

## Speed

| action | 500 accounts, in the CPU cache | 200,000 accounts, uniform |
|---|---|---|
| payment between two accounts | 0.31 µs | 1.1 to 1.3 µs |
| burn part of a stack | 0.35 µs | 1.5 to 1.9 µs |
| mint 3 items, or burn 3 (half of the pair) | 1.4 µs | 2.5 µs |
| trade of 3 items and money, both sides, reserved | 2.9 µs | 3.6 to 4.1 µs |
| read wallets | 0.09 µs | 0.4 to 0.7 µs |
| read 50 items | 1.2 µs | 3.4 µs |

The first column predates the container filter. Actions allocate only when a page grows. The goal was
1 µs. The gap between the columns is memory latency, about 0.25 µs a miss on this guest: the map entry,
the account, two rounds in the page and a supply counter. Two attempts to hide it did not pay:

- **Warming a batch of 32 actors, level by level** (commit 6daa192, removed in the next). The guess was
  that overlapping the misses would approach the first column. With item pages included, a burn went
  from 1.8 to 1.3 µs but a payment from 1.1 to 1.6. Without them, a wallet read went from 0.58 to 0.34 µs
  and the writes stayed within the noise. That did not justify a second pass over each log entry.
- **Huge pages**, by `madvise` on the heap: 6 to 30% faster on eight of nine actions, in one run in
  which the kernel could not collapse the whole heap. It is a setting of the process, not of this package.

Both were tried again on the real workload, with a prefetch instruction instead of ordinary loads; see
[apply-path.md](apply-path.md).

## Tests

`TestResultsMatchSerialReplay` runs 40,000 random steps a seed on two to four shards, and replays every
effect, rejection and read on a map-based reference in timestamp order. Each shard has a second replica
with a one-byte memory limit that prefetches, checkpoints while it changes, and restarts. `-seeds 300`
passes. Its first long run failed 8 seeds, all from the generator: it settled orders that had not been
placed yet, which no book does.

Removing any one of these fails a test: reserved credits, reserved debits, reserved order proceeds,
waiting for incoming items, the versioned delete, holds on a destination's ancestors, a read's hold
against deposits, copy-on-write, and invalidation of prefetched accounts.
