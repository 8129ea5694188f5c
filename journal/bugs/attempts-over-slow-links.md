# Reads of several shards never succeeded over slow links

**Found by** a developer (a model) who read the timeouts.

**How it showed.** On three nodes with a round trip of 500 ms, a read of 1,000 items on each of three shards got code 201 until the SDK gave up after 30 s. At 400 ms it succeeded.
In simulated time, with fast commits and slow packets, every read and action of three shards failed from a round trip of 400 ms on idle channels, and from 1.1 s on busy ones. Most reads of two shards failed on the idle ones too.

**Cause.** Four timeouts were fixed, so each retry ended in the same way: 3 s for a view that a leader keeps, 500 ms of silence, 2 s for an attempt, and 1 s for the confirmations of a read.
The last three count logged time, which runs slower on a shard whose own commits are slow. That hid them when all links were equally slow.

**Fix.** From entry version 4, each channel estimates its round trip in logged time. An attempt in progress tolerates a silence of two round trips, up to 1.4 s, and lasts for four. Its confirmations get two.
A view is kept for 10 s, or for 3 s if the memory is needed. New attempts are still refused after 500 ms of silence, and so is an action that has yet to be handed off.

The read at 500 ms then took 12.7 s. The lesser of the last two samples was tried as the estimate first. It failed at 1 s, because the sample of a message that follows another covers only the end of its wait.

**Cost.** One number in the state of each channel. The first attempts over a slow link still fail, since a sample adds at most 250 ms. If a slow shard is lost, an attempt can hold its accounts for 1.4 s instead of 0.5 s, and in an overload for 6 s instead of 2 s.
Nothing changes up to a round trip of 250 ms. A shard that needs over 1.4 s to acknowledge on an idle channel still counts as lost.

**Tests.** `TestRequestsOfSeveralShardsSucceedOverSlowLinks` and `TestLargeViewsAreKeptUntilTheirReadHasCrossedSlowLinks` fail without the fix. `TestReadOfASlowShardThatIsLostFailsWithinTheLimit` and
`TestViewsOfCancelledReadsMakeRoomAfterTheShortTimeout` check its limits.
