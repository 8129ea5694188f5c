# What stands between execution and twice its floor

## The problem

A replica executes 31,500 instructions for an action of `peak`, and the [estimated floor](execution-cost.md#the-roofline) is 7,000. The profile is flat by function, so this pass divided it by purpose, and
counted what waits for memory. **A follower's execution fell by 6%, and by 11% in `hot-book-with-peak`. Twice the floor was not reached, nor were 45 µs an action.** No format or digest changed.

## Method

The guest has 32 virtual AMD EPYC (Zen 5) processors without performance counters, and its load average was 70 to 200. The [recordings](../../docs/benchmarking.md#replaying-entries) are of `peak` and
`hot-book-with-peak` at `--scale 0.25`, with rounds of 6 ms and about 40 actions an entry. The builds that were compared ran at the same time on one CPU, and took 8 to 11 µs an action of `peak`.

Two processes of nearly the same build differed by up to 3%. So each figure is the mean of four or six such groups, and the later ones also link each group with another `-randlayout`. **A single step below 1% is uncertain.**
Rows marked with * come from one group.

Callgrind ignores prefetches, so a throwaway build replaced them with loads. That separates the misses that the lookahead covers from the others. With lines of 4 KiB, the same simulation counts TLB misses.

## Where the time goes

| Purpose, in a follower's replay before the changes | Share | Repeated work in it |
|---|---|---|
| Committing: pages, supply counters and effects | 17% | A second search for each changed item, under 1% |
| Evaluating | 17% | |
| The lookahead without decoding | 16% | None. Prefetch instructions, most of them here, are 12% of all |
| Encoding and indexing the history | 10% | An effect is filled, tested for its fields and encoded: about 4% together |
| Decoding commands, and listing an entry's inputs | 6% | Each input's length is read twice, under 1% |
| Books, and building and committing settlements | 6% | |
| Encoding and merging votes and responses, and the outboxes | 4% | The digest covers these messages |
| Digests, and the checksums of accounts | 3% | An account is hashed three times, 2% |
| Notifications; results of logged reads | 1.6%; 0.7% | Only a leader uses them, but a new leader needs the notifications |
| The protocol and all the rest | 19% | |

| For one action, without the compiler's profile | Before | After |
|---|---|---|
| Instructions | 35,160 | 35,170 |
| Misses of a 32 KiB instruction cache | 1,220 | |
| Misses of a 1 MiB cache; of those, in a prefetch | 209; 151 | |
| Misses of a TLB with 1,024 entries of 4 KiB | 30 | 25 |

Functions that only compute, such as the hashes and the masks of effects, have 0.35 to 0.8 times the share of the time that they have of the instructions. By that, **about 55% of the time is instructions, and 45% is waiting.**

The wait is mostly for address translation. In a C loop over 1 GiB of huge pages, a dependent load took 259 ns. Between stretches of other work, one prefetch cost 90 ns, and 32 adjacent ones 118 ns.
So a new page costs far more than a new line. That suggests that the host maps the guest in 4 KiB pages, which could not be checked.

A third of the TLB misses belonged to undecided transactions. A plan had eleven lists and a fragment five, each with its own allocation. The free lists mixed all commands, so an order with one item inherited the
scattered lists of a trade.

## What paid

Each row is measured against the previous one.

| Change | CPU |
|---|---|
| A tick visits the fragments only if one can be 100 ms old; no result of a logged read without a caller | -0.1%. The profile had them at 0.9% and 0.7% |
| Plans and fragments start their lists in their own allocation | -2.7% |
| Supply changes in batches of 128, whose table slots are prefetched together | -0.8% |
| Orders have a free list of small plans, which one prefetch loads | -1.2% |
| Commands of up to 128 bytes have a free list of small fragments | -0.6% |
| Changed accounts are prefetched before they are sealed; notification bodies have fewer size classes | -1.5%; -0.3% in an earlier run |
| **All** | **-5.4%** (-4.6% to -6.6%) |
| All, both with the compiler's profile, in two runs | -5.6% (+2.0% to -11.0%); -6.1% (-4.6% to -7.9%) |
| The same for `hot-book-with-peak` | -10.7% (-7.6% to -12.6%) |
| Of that, the book's shard | +0.6%, within the noise |

The cost is memory for each undecided transaction: a new plan takes about 6 KiB unless it is an order's, and a fragment of over 128 bytes about 3 KiB. The admission of calls bounds their number.
Executing inputs is 41 to 49% of a cluster's CPU, so a cluster should gain 2 to 3%. That was not measured, because whole runs differ by more.

A renewed `default.pgo` gave 0.3% over the present one, which is within the noise, so it stays.

## What did not

None of these was committed.

| Change | CPU |
|---|---|
| **Batches of prefetches**, which first touch the start of every range in a tight loop, so that the page walks overlap | +1.4%; +1.5% |
| The stages of the books' and the accounts' prefetches interleaved | +0.7% |
| An account's pages prefetched two at a time between the inputs | +1.7% |
| Windows of 8, 32 and 64 inputs* | +0.5%; +1.9%; +8.2% |
| `PREFETCHT1`; a prefetch loop without a branch for up to four lines* | +22%; +1.0% |
| One prefetch for the short lists of any plan or fragment, and none for the others' unused room | +2.7% |
| More of a plan's unused room, in two variants | +0.6%; +1.2% |
| No pages for a new order on another shard's book; the neighbors in the list of reservations | -0.6% |
| Searches with four and eight ranges in a step | 0%; +1.1% |
| A commit remembers an item's index instead of searching, and verifies the account once less | 0% |
| Orders, results and terms filled in place, on the book's shard | -0.8% |
| A page grows by a further sixteenth and 4 slots | -1.6%. It costs every online player memory, and most growth in a recording this short is the first after the import |
| It grows by an eighth, and the allocator keeps 12 freed arrays of each class | -1.8%. Those arrays would pin the slabs of an eviction |

**I expected the batches to win.** They cut the prefetch instructions from 12% to 8% of the samples, and the total did not fall. Probably the walks are limited by their number and not by their order: the
changes that touch fewer pages gained most.

## The catalog

With `--with-catalog`, `checkCatalog` is 1.5% of a follower's replay, of which the load from the rule table is 0.4%. Prefetching the rules, a narrower search for high types and a flag for a catalog that
restricts no transfer left 1.3%, and the prefetch added 0.65%. They were not kept. The rest is the second pass over the steps, which keeps the catalog's rejections behind all others.

## The hot book

In the replay the book's shard takes 4.2 times as long as each of the others. Its profile is flat: matching 24%, history 19%, the lookahead with decoding 15%, and the response 6%.

Two runs at the full 250,000 sells/s, with the data in memory (tmpfs) and at a load average above 100, committed 235,500 and 216,600 sells/s. The second was profiled, and the checker passed the first.
Their p99 was 1.4 and 1.9 s, so **the target is not met**. The processor differs from that of [the earlier 189,000](../design/hot-book.md#a-later-run), and there was no run of the earlier build.

The book's apply queue was 70% busy in the second run, so it also waited, probably for a processor. Listing the inputs was 6% of its 419 samples, against 2% in the replay. Only the first 32 KiB of an entry are
prefetched, and that may be why.

## What is in the way

- **No repeated work is large.** All of the last column of the first table is about 10% of the time. Removing the second search and one hash gained nothing measurable.
- **Instructions alone do not give the factor.** The compiler's profile removes a tenth of them, and gained 3.5% here. At 14,000 instructions with the same waits, an action would take two thirds of its present time.
- **The waits follow the layout.** An account is a table entry, a header, a page of items, their attributes and an index, each on another page of memory. Putting those into one allocation, and writing effects
  directly in their stored form, means rewriting the economy and the history's input.
- **The rest of a node is larger.** `peak --scale 0.4 --rate 130000` took 65.6 µs an action under the profiler, with the data in memory and without the compiler's profile. The inputs of three replicas were 41% of that.
  The other 39 µs are sockets, the gateway, Raft, reads and indexes. With the inputs at two thirds, the total would be 57 µs at that rate.
