# One read kept thousands of pages in memory

**Found by** an independent tester (a model), on b5ec0d01.

**How it showed.** A read of 30 KB named 30 spread items in each of 100 offline accounts, which had 6,000 items with 1,000 bytes of attributes. Every node reached 600 to 686 MiB with a limit of 256 MiB.

**Cause.** Each named item can load a page of 260 KiB. Within a command, [only an account's last page was unloaded](../design/cold-memory.md). The earlier ones stayed until the next command.

**Fix.** Whenever a read has loaded 4 MiB of pages, it evicts the clean pages of the accounts that it has read, and copies the attributes of the view that it is filling. No result depends on that. The tester's script now peaks at 288 to 307 MiB, from 216 to 258 before the read.
Evicting after every operation once the node is short of memory was rejected: consecutive IDs would each load their page again.

**The fix caused a stall.** A second independent tester (a model) sent 300 reads whose IDs alternated among 31 pages. Each ID loaded its page again, even with free memory, while [the page was charged once](reads-by-item-id-stalled-a-shard.md). Others waited 1.5 to 1.9 s.
A read then evicted only above the memory limit, and was charged for a page again once it had passed 4 MiB of others. That bounded a batch, but the tester's single read of 18 accounts still took 1.3 to 1.8 s.
So that charge is gone, and a read visits an account's IDs in ascending order, and then restores the caller's. The single read takes 0.1 to 0.2 s, and the batch delays others by 0.17 s, on a busy machine.
`TestReadThatAlternatesAmongPagesLoadsEachOnce` shows it.

**Cost.** Unordered IDs are sorted. Before cluster version 8 they are not, since the order decides which of several errors a read gets, so such a read can be slow until `finalize-upgrade`.

**What remains.** That read takes about half a second on a busy machine, so its first two or three attempts got code 200. A transaction or a lease command that names items in 1,000 such pages still keeps them all, since it may change them,
and so does one filtered page of an inventory until it ends.

**Test.** `TestReadOfManyPagesKeepsFewResident` fails without the eviction, and without the copy.
