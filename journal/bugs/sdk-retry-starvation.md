# Retries for an unavailable shard starved the others

**Found by** an independent tester (a model) of the clients.

**How it showed.** While some shards had no majority, a stall of 3 s left calls of healthy shards without a retry for 15 to 30 s.

**Cause.** All retries shared one queue in order of time, and one budget. Those of an unavailable shard were always overdue, and took every token.

**Fix.** The queue has a heap for each 1/256 of the slots. Due retries of a part whose last response was an answer go first. Preferring only the calls that never got code 202
would still starve a shard that had just recovered. A budget for each part would multiply the retries of a real outage.

**Cost.** Each retry scans up to 256 heaps.

**Test.** `TestUnavailableShardDoesNotDelayTheRetriesOfOthers`.
