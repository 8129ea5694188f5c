# Limits on twelve machines

**The questions.** One machine cannot answer them, because its nodes share cores, a disk and loopback, where a packet and a wakeup cost a fraction of what they cost between guests.

1. On the full world of 2 billion items at 60,000 actions/s, a call took three to four times its round trips. At which stages does it wait, and which of those waits does the ledger impose on itself?
2. What stops a step from idle to 600,000 actions/s with default settings, and how many shards would it need?

Twelve ledger machines of 8 cores are the target's size. Eight more run the bots, because [six were overloaded](twelve-machines.md#the-second-visit).

**The questions of the second visit**, on the same size of cluster:

3. Does a cluster with default settings split ahead during the import, and then survive the step?
4. How does it take the market crash on the full world, which no release has run, and a power loss of all machines?

**The question of the last visit:** how do the code before and after this work compare on the same machines, and does the audit pass on a full world that was split ahead?
