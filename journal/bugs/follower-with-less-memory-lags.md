# A follower with much less memory than its leaders lags (open)

**Found by** an independent tester (a model), after [cold memory](../design/cold-memory.md) was bounded.

**Symptom.** A node returned with `--memory-limit 128MiB` beside two with 1 GiB, under 1,700 commands a second on large offline accounts. It did not catch up while the load lasted, in 3 of 3 runs, so its shards tolerated no failure and a merge waited.
With 256 MiB the merge took 32 s, and with 1 GiB 12 s. Before 7fd3bf92 it took 24 s with 128 MiB.

**Cause,** by reading. The follower now waits for each of its small checkpoints, where it used to exceed its limit several times. A leader defers calls only for the memory of its own node.

**Fix.** None tried. Followers would report their pressure with their heartbeats, so that the leader slows the source. Undoing the pause would bring back a node that exhausts its memory at every start.

**Test.** `TestKnownIssueLeaderOutpacesAFollowerWithLessMemory`.

**With equal limits.** Another independent tester (a model) once saw two followers with their leaders' limit catch up for over two minutes, on cores that a second cluster shared. The status reported -1 tolerated failures, and a merge waited 95 s.
A follower accepts no entries beyond an apply backlog of 256 MiB, which bounds that lag. Slowing the source for one follower was not built, since one slow machine would then slow its shards.
