# A drain called a voter empty

**Found by** an independent tester (a model), in the final check. 57a4dd7e has it too.

**How it showed.** Of the voters A, B and C, B was down while C's replica moved to N. N stopped and was drained. Then A stopped, and B returned. `node drain` said that N held no replica, although N had commits that B lacked.
The cluster deleted nothing, but an operator who erased N on that answer and lost A would lose them.

**Cause.** Without a leader, the status shows the members that the latest running replica knows, and the command trusted those.

**Fix.** The command waits while any group has no leader. Using the topology's record of the members was rejected: it can lag behind a move too.

**Cost.** A drain does not return during the outage of an unrelated shard. Its replicas still move, and it prints the status's warnings.

**What remains.** The status itself still shows those earlier members, beside its warning that the shard has no leader.

**Test.** `TestGroupWithoutALeaderDoesNotEndADrain` fails without the fix.
