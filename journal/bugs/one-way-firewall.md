# Large reads failed behind a one-way firewall rule

**Found by** an independent tester (a model) of network faults.

**How it showed.** A rule dropped the packets from a leader to another node's peer port. That node dialled instead, so small frames passed and there was no detour. A read of 1,000 items through it got code 203, and then code 201 without end.

**Cause.** Only the sender dials the connection for large replies. Snapshots had the same fault, so a replica on such a node could not be rebuilt.

**Fix.** If that dial fails or takes 500 ms, the waiting frames move to the main connection, and later ones follow until a dial succeeds. Deltas are dropped, since followers can execute the entries.

**Cost.** Behind such a rule, a large reply delays the other frames between the two nodes. They keep their priority in the queue.

**Test.** `TestOtherLanesUseTheMainConnectionIfOnlyThePeerCanDial`.
