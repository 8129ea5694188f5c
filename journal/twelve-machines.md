# Twelve machines, with aligned rounds

**The question.** On one machine the nodes share cores, caches and one disk, and a delayed link is a proxy that is itself overloaded. So it cannot say what limits 12 machines of 8 cores at 600,000 actions/s:
the CPU, a shard's serial path, the packets, or the waits between rounds. It also cannot say whether a slow machine is left as quickly there, or whether healthy machines with steal are mistaken for slow ones.

Twelve ledger machines are the target's own size. Six load machines are the fewest that have offered that rate.
