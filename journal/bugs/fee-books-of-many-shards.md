# With many shards, `list_orders` failed for minutes after an upgrade

An independent tester (a model) of the ledger found it. It was a regression of [the indexing of fee books](fee-books-after-upgrade.md).

**How it showed.** On three idle nodes with 512 shards, `list_orders` got code 200 for 150 s after the first commit of an upgrade from a3c38c8.

**Cause.** Each shard asked the others for their fee recipients one at a time, in 511 sequential round trips.

**Fix.** A shard asks all others at once, and stores the slots of the replies that arrive ahead of their turn. It still repeats the request for the first missing slot, so after a split or a restore
that loses replies it is at worst sequential.

**Measured** with the tester's script, once each, on a machine with other heavy load: `list_orders` succeeded after 58 s without the fix, and after 7 s with it.

**Cost.** The messages come in one burst. The one payment sent during it took 2.3 s, against at most 0.25 s without the fix. Until the last reply, a shard's state has a slot range for each early reply.

**Test.** `TestFeeBooksAreRequestedConcurrently`.
