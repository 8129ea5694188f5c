# freeze gave up after 30 s

**Found by** an independent tester (a model) of the support tools.

**How it showed.** While another shard was down, `meridian freeze` failed after 30 s with the account frozen, although the manual says that it waits.

**Cause.** Only a test called the function that waits.

**Fix.** `freeze`, `unfreeze`, `halt` and `resume` call it.

**Cost.** None.

**Test.** `TestFreezeCommandsRepeatTheirActionBeyondATimeout`, which runs the command itself.
