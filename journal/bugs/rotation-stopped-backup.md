# A rotation's finish stopped a continuous backup

An independent tester (a model) of a studio's daily work left `backup --follow` running through a rotation. The finish succeeded without `--force`, and the backup exited.

**Cause.** The check for old tokens sampled the calls in flight, and a backup makes only short ones.

**Fix.** Each open connection counts with the token of its latest call. Counting any recent use was rejected: `credential reissue` itself uses the old tokens, so the finish would have had to wait.

**Cost.** One atomic store for each authentication, and one map entry for each connection. An idle connection with an old token, such as a console's, now delays the finish until it closes.

**Test.** `TestFinishIsRefusedWhileAConnectionWithAnOldTokenIsBetweenCalls`.
